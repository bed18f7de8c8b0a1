// Asks the node every two seconds, and fills the page in. Names come from strangers: they are only ever text.

import { ask, isUnsaved } from "./ask.js";
import { drawCurve } from "./curve.js";
import { drawGrid } from "./grid.js";
import { sendOnSubmit, showInvitation } from "./joining.js";
import { NEEDED, cancelOnClose, handOverAndRemove, stop } from "./leave.js";
import { inFormsWords, readChanges, showLimits, showText } from "./limits.js";
import { bytes, count, duration, find, make, moment, nameOf } from "./words.js";

const POLL_MS = 2000;
// A node that takes longer to say how it is has hung, or has been stopped.
const ANSWER_MS = 8000;
const BOARD_ROWS = 20;
const SAFE_COPIES = 3;

let status, swarm, writing;
let view = "load";
let chart = "tokens";

const hasLeft = () => find("summary") === null;

function reach({ reachability }) {
  if (reachability.BehindNat) return reachability.BehindNat.symmetric ? "strict router" : "home router";
  return reachability === "Open" ? "open" : "being tested";
}

function showGathering(gathering) {
  find("gathering").hidden = !gathering;
  if (!gathering) return;
  const share = gathering.room_bytes / gathering.wanted_bytes;
  find("room").value = share;
  find("gathered").textContent = `${Math.floor(100 * share)}% of the room; training starts by itself at 100%`;
}

// The node names members by the first eight digits of their ids.
function withNames(text) {
  const nameFor = (digits) => swarm.members.find((member) => member.id.startsWith(digits))?.name;
  return text.replace(/\b[0-9a-f]{8}\b/g, (digits) => (nameFor(digits) ? `${nameFor(digits)} (${digits})` : digits));
}

function showTroubles() {
  const isAtRest = ["paused", "waiting", "resting"].includes(status.state);
  const troubles = [...(isAtRest && status.folder_needed ? [NEEDED] : []), ...status.shortfalls, ...status.troubles];
  const notes = [...status.notes, ...(status.corpus_advice ? [`The corpus: ${status.corpus_advice}.`] : [])];
  const items = (texts, className) => texts.map((text) => make("li", className, withNames(text)));
  find("troubles").replaceChildren(...items(troubles, ""), ...items(notes, "note"));
  find("lamp").className = troubles.length && status.state !== "refused" ? "troubled" : status.state;
}

// Only a node that is in the swarm knows how the run is doing.
function showWhatIsKnown(isRunning, isInSwarm) {
  for (const section of document.querySelectorAll(".swarm")) section.hidden = !isInSwarm;
  find("away").hidden = isInSwarm;
  for (const control of document.querySelectorAll("header button, main form button, #at-login")) control.disabled = !isRunning;
}

function showAbout() {
  const { purpose, message } = status;
  const texts = { purpose, message: message?.text, written: writing?.text };
  for (const [id, text] of Object.entries(texts)) {
    // Writing the same text again would undo the reader's selection.
    if (find(id).textContent !== text) find(id).textContent = text;
    find(id).closest("div").hidden = !text;
  }
  find("about").hidden = !Object.values(texts).some(Boolean);
  find("signed").textContent = message && `Signed with the run's key, ${moment(message.unix_s)}`;
  find("prompt").textContent = writing && `…${writing.prompt}`;
  find("written-note").textContent = writing && `It was given the faint words, ${moment(writing.unix_s)}`;
}

function showStatus() {
  const { node, totals } = status;
  document.title = status.run ? `${status.run} · Hivemesh` : "Hivemesh";
  find("run").textContent = status.run || "Hivemesh";
  const paused = `Paused. Nothing is being sent or computed.${status.folder_needed ? " Keep its folder: it may hold the only copy." : ""}`;
  find("summary").textContent = status.state === "paused" ? paused : status.summary;
  find("pause").textContent = status.paused ? "Resume" : "Pause";
  showTroubles();
  showWhatIsKnown(true, node !== null && status.state !== "refused");
  find("footer").textContent = `Hivemesh ${status.version} · node ${status.id}`;

  showGathering(node?.custody.gathering);
  find("stranded").hidden = !status.is_stranded;
  find("newcomer").hidden = !status.may_change_invite || status.is_stranded;
  find("newcomer").firstElementChild.open ||= status.state === "refused" && status.swarm_protocol === null;
  showText(find("naming").elements.text, status.name);

  const facts = {
    "Tokens trained": count(totals.tokens),
    "Rows answered": count(totals.answers),
    "Parts hosted": node?.host.parts.length ?? 0,
    "Saves kept": node?.custody.copies_held ?? "–",
    "Time given": duration(totals.online_s),
    "Traffic this month": bytes(totals.month_bytes),
    "Memory": `${bytes(status.memory_bytes)} of ${bytes(status.memory_limit_bytes)}`,
    "Network": node ? reach(node) : "–",
  };
  find("mine").replaceChildren(...Object.entries(facts).flatMap(([term, fact]) => [make("dt", "", term), make("dd", "", fact)]));
  find("limits").elements.memory_mb.placeholder = Math.round(status.memory_limit_bytes / 1e6);
  find("arithmetic").textContent = [status.arithmetic && `Runs on ${status.arithmetic}.`, status.limited_by && `Slowed by ${status.limited_by}.`].join(" ").trim();
  showLimits(find("limits"), status.limits);
}

function showProgress({ curve = [], tokens = null, planned_tokens, remaining_s, has_ended }) {
  const tile = (id, figure, note) => ([find(id).textContent, find(`${id}-note`).textContent] = [figure, note]);
  const latest = curve.findLast((point) => point.bits_per_token !== null);
  if (latest) tile("loss", latest.bits_per_token.toFixed(2), `bits a token; ${latest.bits_per_byte.toFixed(2)} a byte`);
  else tile("loss", "–", "not scored yet");
  tile("tokens", tokens === null ? "–" : count(tokens), planned_tokens ? `of ${count(planned_tokens)} tokens` : "tokens");
  const end = moment(Date.now() / 1000 + remaining_s);
  if (has_ended) tile("left", "None", "the run has ended");
  else if (status.node?.run_paused) tile("left", "–", "the organiser has paused training");
  else if (remaining_s) tile("left", duration(remaining_s), `until ${end}`);
  else tile("left", "–", planned_tokens === null ? "no end is planned" : "not known yet");
}

function showTiles() {
  const experts = swarm.parts.filter((part) => !part.name.startsWith("trunk"));
  const inSwarm = swarm.members.length > 0;
  find("speed").textContent = inSwarm ? count(status.node?.run_paused ? 0 : swarm.tokens_per_s) : "–";
  find("online").textContent = inSwarm ? swarm.members.filter((member) => member.online).length : "–";
  find("online-note").textContent = swarm.unheard ? `online, and ${swarm.unheard} more to ask` : "online now";
  find("running").textContent = experts.length ? experts.filter((part) => part.running).length : "–";
  const safe = experts.filter((part) => part.copies >= SAFE_COPIES).length;
  const unchecked = experts.filter((part) => part.copies + part.copies_unchecked >= SAFE_COPIES).length - safe;
  const saves = `of ${experts.length}; ${safe} safely saved${unchecked ? `, ${unchecked} being checked` : ""}`;
  find("running-note").textContent = experts.length ? saves : "not known yet";
}

function standing({ online, has_left, is_resting, unasked, too_slow }) {
  if (online) return too_slow ? " too slow" : "";
  return has_left ? " left" : is_resting ? " resting" : unasked ? "" : " offline";
}

function showBoard() {
  const credit = (member) => member.tokens + member.answers;
  const rows = swarm.members.flatMap((member, rank) => {
    if (rank >= BOARD_ROWS && !member.me) return [];
    const bar = make("div", "");
    bar.style.width = `${(100 * credit(member)) / (credit(swarm.members[0]) || 1)}%`;
    const figures = (className, ...numbers) => numbers.map((number) => make("td", className, count(number)));
    const name = make("td", "", nameOf(member), member.me ? " (you)" : "", make("small", "", standing(member)));
    name.title = member.id;
    const cells = [make("td", "", rank + 1), name, make("td", "bar", bar)];
    cells.push(...figures("", member.tokens, member.answers), ...figures("detail", member.parts, member.tokens_per_s));
    return make("tr", member.me ? "me" : member.online ? "" : "away", ...cells);
  });
  find("board").replaceChildren(...rows);
}

function draw() {
  if (!swarm || hasLeft() || !find("away").hidden) return;
  drawCurve(find("curve"), chart, status.node?.progress, swarm);
  drawGrid(find("grid"), find("key"), find("pointed"), swarm, view);
}

// Nothing that the node last said may be true any more.
function showGone(error) {
  find("lamp").className = "gone";
  find("summary").textContent =
    error.name === "TimeoutError" ? "Hivemesh is not answering. It may have hung, or have been suspended." : "Hivemesh is not running. Start the program again.";
  showWhatIsKnown(false, false);
  showGathering(null);
  find("stranded").hidden = find("newcomer").hidden = true;
  for (const id of ["troubles", "mine", "arithmetic"]) find(id).replaceChildren();
}

// An answer, or the lack of one, counts only if no later question has had its own.
let [asked, shown] = [0, 0];

async function refresh() {
  const turn = ++asked;
  const questions = ["status", "swarm", "writing", "at-login"].map((what) => ask(what, null, ANSWER_MS));
  const answers = await Promise.all(questions).catch((error) => error);
  if (hasLeft() || turn < shown) return;
  shown = turn;
  if (!Array.isArray(answers)) return showGone(answers);
  [status, swarm, writing, find("at-login").checked] = answers;
  showAbout();
  showStatus();
  showProgress(status.node?.progress ?? {});
  showTiles();
  showBoard();
  draw();
}

find("pause").onclick = () => ask(status.paused ? "resume" : "pause", {}).then(refresh, refresh);

find("leave").onclick = () => {
  find("leaving-note").textContent = "";
  cancelOnClose(find("leaving"));
  find("leaving").showModal();
};

find("stop").onclick = stop;

find("remove").onclick = () => handOverAndRemove(find("leaving"));

function showApplied(words, className = "") {
  Object.assign(find("applied"), { textContent: words, className });
}

find("at-login").onchange = ({ target }) =>
  ask(`at-login/${target.checked}`, {}).catch((error) => showApplied(error.message, "warning")).then(refresh);

find("invite").onclick = showInvitation;
sendOnSubmit(find("naming"), "name", "Saved.", ({ name }) => Object.assign(find("naming").elements.text, { defaultValue: name, value: name }));
for (const id of ["fresh-invite", "other-invite"]) sendOnSubmit(find(id), "fresh-invite", "Joining through it…");

find("views").onclick = ({ target }) => {
  view = target.dataset.view ?? view;
  for (const button of find("views").children) button.ariaPressed = button.dataset.view === view;
  draw();
};

find("charts").onclick = ({ target }) => {
  chart = target.value ?? chart;
  for (const button of find("charts").children) button.ariaPressed = button.value === chart;
  find("trainers").hidden = chart !== "training";
  draw();
};

find("limits").oninput = () => showApplied("");
find("limits").onsubmit = async (event) => {
  const form = event.target;
  event.preventDefault();
  try {
    status = await ask("limits", readChanges(form));
    showLimits(form, status.limits);
    form.reset();
    showApplied("Applied.");
  } catch (error) {
    showApplied(`${isUnsaved(error) ? "Not saved" : "Not applied"}: ${inFormsWords(form, error.message)}.`, "warning");
  }
};

addEventListener("resize", draw);
// A hidden tab asks nothing, so the node stops asking its peers.
setInterval(() => document.hidden || hasLeft() || refresh(), POLL_MS);
refresh();

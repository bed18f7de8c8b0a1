// The first screen. Nothing is sent or computed until Start is pressed.

import { ask } from "./ask.js";
import { removeFiles, stop } from "./leave.js";
import { inFormsWords, numberIn, readChanges, showLimits } from "./limits.js";
import { duration, find, make } from "./words.js";

const POLL_MS = 500;
// What a node of Open Loom uses on links of 10 to 50 Mbit/s, which welcome.html also gives.
const UNCAPPED_GB_A_MONTH = 12000;

const form = find("welcome");
const fields = form.elements;
const welcome = await ask("welcome");

function showShare() {
  const share = numberIn(fields.monthly_gb) / UNCAPPED_GB_A_MONTH;
  find("share").textContent = share > 0 && share < 1 ? `At that rate it works for about ${duration(share * 86400)} a day, and rests in between.` : "";
}

if (welcome.failure) find("troubles").append(make("li", "", `Hivemesh could not go on: ${welcome.failure}.`));
if (welcome.is_in_run) fields.invite.placeholder = "Leave this empty to stay with the invite that you gave before";
find("footer").textContent = `Hivemesh ${welcome.version} · keeps its files in ${welcome.folder}`;
fields.invite.required = !welcome.is_in_run;
fields.name.value = welcome.name;
fields.at_login.checked = welcome.at_login;
fields.memory_mb.placeholder = Math.round(welcome.memory_limit_bytes / 1e6);
showLimits(form, welcome.limits);
showShare();
form.hidden = false;
fields.invite.focus();

form.oninput = showShare;
form.onsubmit = async (event) => {
  event.preventDefault();
  try {
    const limits = readChanges(form);
    await ask("start", { invite: fields.invite.value, name: fields.name.value, limits, at_login: fields.at_login.checked });
    Object.assign(find("start"), { disabled: true, textContent: "Starting…" });
  } catch (error) {
    Object.assign(find("refusal"), { hidden: false, textContent: `Not started: ${inFormsWords(form, error.message)}.` });
  }
};
find("stop").onclick = stop;
find("remove").onclick = () => removeFiles(welcome);

// Once the node has started, asking loads its page.
setInterval(() => form.isConnected && ask("welcome").catch(() => {}), POLL_MS);

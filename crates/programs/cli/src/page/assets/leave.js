// Leaving, and what the volunteer is told once the handover has ended.

import { ask } from "./ask.js";
import { find, make } from "./words.js";

export const NEEDED =
  "Other volunteers did not take over everything, so keep its folder: it may hold the only copy of some of the model or the text.";
const HANDING_OVER = "Handing over, which can take a minute or two. This page will say whether the run still needs its folder.";

const warning = (words) => make("span", "warning", words);

// `content` replaces the page, since nothing is left to ask.
function lastPage(id, title, ...content) {
  const note = make("section", "last", make("h1", "", title), ...content.map((words) => make("p", "", words)));
  Object.assign(note, { id, role: "status" });
  document.body.replaceChildren(note);
}

const farewell = (...content) => lastPage("farewell", "Goodbye, and thank you", ...content);

function showRemoved(folder) {
  farewell(`Its files in ${folder} are gone, and it won't start at login. You may delete the program too.`);
}

// The node answers null if its handover takes long. Asking `again` must begin nothing, since it may have been called off.
async function departure(what, again, body = {}) {
  let outcome = await ask(what, body);
  while (!outcome) outcome = await ask(again, {});
  return outcome;
}

export async function stop() {
  lastPage("stopping", "Stopping…", HANDING_OVER);
  const outcome = await departure("stop", "stop").catch(() => null);
  if (!outcome) {
    return farewell(warning("Hivemesh ended without saying that it had handed over, so keep its folder: it may hold the only copy of some of the model or the text."));
  }
  const { folder, folder_needed, paused, shortfalls } = outcome;
  const again = `Start the program again${paused ? " and press Resume" : ""}`;
  if (folder_needed) farewell(warning([NEEDED, ...shortfalls].join(" ")), `It has stopped, and the folder is ${folder}. ${again} when you can.`);
  else farewell(`It has stopped, and the run needs nothing of it. Its folder is kept, with your settings and your credit. ${again} to come back.`);
}

// Asks first if the run still needs the folder.
export async function removeFiles({ folder, folder_needed, shortfalls = [] }) {
  const show = ({ is_removed }) => is_removed && showRemoved(folder);
  const remove = () => departure("remove", "await-removal", { even_if_needed: folder_needed }).then(show, showRefusal);
  if (!folder_needed) return remove();
  const anyway = Object.assign(make("button", "danger", "Remove it anyway"), { id: "anyway", type: "button", onclick: remove });
  find("leaving-note").replaceChildren(warning([NEEDED, ...shortfalls, "Nothing has been removed."].join(" ")), anyway);
}

// Closing the dialog calls a removal off, even one that was begun before this page was loaded.
export function cancelOnClose(dialog) {
  const cancel = () => {
    dialog.onclose = null;
    if (dialog.isConnected) ask("cancel-removal", {}).catch(() => {});
  };
  dialog.onclose = cancel;
  return cancel;
}

// The node removes its files by itself once others have taken over everything.
export async function handOverAndRemove(dialog) {
  const cancel = cancelOnClose(dialog);
  // A second click takes over from the first.
  const isWanted = () => dialog.onclose === cancel;
  find("leaving-note").textContent = HANDING_OVER;
  const outcome = await departure("begin-removal", "await-removal").catch((error) => void (isWanted() && showRefusal(error)));
  if (outcome?.is_removed) showRemoved(outcome.folder);
  else if (outcome && isWanted() && dialog.isConnected) await removeFiles(outcome);
}

function showRefusal(error) {
  find("leaving-note")?.replaceChildren(warning(error.message));
}

// Invites, given and taken, and the volunteer's name.

import { ask, isUnsaved } from "./ask.js";
import { find } from "./words.js";

const INVITE_ONLY =
  "Each member of this run needs a personal invite. The organiser or a delegate prints one with “hivemesh invite --key FOLDER”.";

export async function showInvitation() {
  const { invite, invite_only, failure } = await ask("invite").catch((error) => ({ failure: `No invite can be made: ${error.message}.` }));
  const obstacle = failure ?? (invite_only ? INVITE_ONLY : "");
  find("no-line").textContent = obstacle;
  find("with-line").hidden = obstacle !== "";
  find("line").value = obstacle ? "" : `hivemesh join ${invite}`;
  find("invitation").showModal();
  find("line").select();
}

// For a form with one field, `text`, and an output, `note`.
export function sendOnSubmit(form, what, success, show = () => {}) {
  const tell = (textContent, className = "") => Object.assign(form.elements.note, { textContent, className });
  form.oninput = () => tell("");
  form.onsubmit = (event) => {
    event.preventDefault();
    tell("…");
    const complain = (error) => tell(`${isUnsaved(error) ? "Not saved" : "That failed"}: ${error.message}.`, "warning");
    ask(what, { text: form.elements.text.value }).then(show).then(() => tell(success), complain);
  };
}

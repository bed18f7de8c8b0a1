// The last steps of leaving, once the node has nothing left to hand over.

import { ask } from "./ask.js";
import { find, make } from "./words.js";

const NEEDED =
  "Other volunteers did not take over everything, so this folder may hold the only copy of some of the model or the text. " +
  "If you can, keep it, and start Hivemesh again later.";

// `words` replace the page, since nothing is left to ask.
function farewell(words) {
  const note = make("section", "", make("h1", "", "Goodbye, and thank you"), make("p", "", words));
  note.id = "farewell";
  document.body.replaceChildren(note);
}

export async function stop() {
  await ask("leave", {});
  farewell("It exits once it has handed over what it can. Its folder is kept, with your settings and your credit. Start the program again to come back.");
}

// Asks first if the run still needs the folder.
export async function removeFiles({ folder, folder_needed }) {
  const remove = async () => {
    try {
      await ask("remove", { even_if_needed: folder_needed });
      farewell(`Its files in ${folder} are gone, and it won't start at login. You may delete the program too.`);
    } catch (error) {
      find("leaving-note").textContent = error.message;
    }
  };
  if (!folder_needed) return remove();
  const anyway = Object.assign(make("button", "danger", "Remove it anyway"), { id: "anyway", type: "button", onclick: remove });
  find("leaving-note").replaceChildren(make("span", "warning", NEEDED), anyway);
}

// The dialog that shows what changed under a stale read.

import { byId, el, name } from "./dom.js";
import { fetchDiff } from "./server.js";

const MAX_LINES = 5000;

/** @type {Record<string, string>} */
const TONES = { "+": "green", "-": "red", "@": "blue" };

const dialog = /** @type {HTMLDialogElement} */ (byId("diff"));
byId("diff-close").onclick = () => dialog.close();

/** @param {import("./server.js").Cause} cause */
export async function openDiff(cause) {
  const body = el("div", "", el("p", "empty", "Comparing…")); // its own, so that a late answer cannot replace a later one
  byId("diff-title").textContent = cause.name;
  byId("diff-cause").replaceChildren(`Read at version ${cause.read}, then moved to ${cause.current} by `, name(cause.by));
  byId("diff-body").replaceChildren(body);
  dialog.showModal();
  try {
    const { diff, note } = await fetchDiff(cause);
    body.replaceChildren(note && el("p", "", note), diff && render(diff));
  } catch (error) {
    body.replaceChildren(el("p", "empty", /** @type {Error} */ (error).message));
  }
}

/** @param {string} diff */
function render(diff) {
  const lines = diff.split("\n").slice(2, -1); // less the two labels and the final newline
  const shown = lines.slice(0, MAX_LINES).map((line) => el("span", TONES[line[0]] ?? "", line));
  const rest = lines.length - shown.length;
  return el("pre", "", ...shown, rest > 0 ? el("span", "blue", `… and ${rest} more lines`) : "");
}

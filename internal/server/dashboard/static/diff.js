// Shows a unified diff.

import { el } from "./dom.js";

const MAX_LINES = 5000;
/** Of a long line that changed in one place, this many characters are shown on each side of the change. */
const CONTEXT = 200;

/** @type {Record<string, string>} */
const TONES = { "+": "green", "-": "red", "@": "blue" };

/** @param {string} unified */
export function renderDiff(unified) {
  const lines = unified.replaceAll("\r", "␍").split("\n").slice(2, -1); // less the two labels and the final newline
  const shown = lines.slice(0, MAX_LINES).map((line) => el("span", TONES[line[0]] ?? "", line));
  const signs = lines.slice(0, MAX_LINES).map((line) => line[0]).join("");
  // One line that takes the place of one other. A backslash starts the remark that a line has no end.
  for (const { index = 0, 0: pair } of signs.matchAll(/(?<!-)-\\?\+(?!\+)/g)) {
    markChange(shown[index], shown[index + pair.length - 1]);
  }
  const more = lines.length - shown.length;
  return el("pre", "", ...shown, more > 0 ? el("span", "blue", `… and ${more} more lines`) : "");
}

/** @param {HTMLElement[]} pair a line before and after */
function markChange(...pair) {
  const [before, after] = pair.map((line) => [...(line.textContent ?? "")]);
  const shorter = Math.min(before.length, after.length);
  let [start, end] = [1, 0];
  while (start < shorter && before[start] === after[start]) {
    start++;
  }
  while (start + end < shorter && before.at(-1 - end) === after.at(-1 - end)) {
    end++;
  }
  [before, after].forEach((text, i) => {
    const stop = text.length - end;
    const head = text[0] + (start > 1 + CONTEXT ? "…" : "") + text.slice(Math.max(1, start - CONTEXT), start).join("");
    const tail = text.slice(stop, stop + CONTEXT).join("") + (end > CONTEXT ? "…" : "");
    pair[i].replaceChildren(head, el("mark", "", text.slice(start, stop).join("")), tail);
  });
}

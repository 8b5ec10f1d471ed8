// Builds elements. A string always becomes a text node, never markup.

/** @typedef {Node | string} Child */

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {string} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [key, value] of Object.entries(attributes)) {
    element.setAttribute(key, String(value));
  }
  element.append(...children);
  return element;
}

/** @type {(element: HTMLElement, title: string) => HTMLElement} */
export const titled = (element, title) => Object.assign(element, { title });

/** @type {(tone: string, text: string) => HTMLElement} */
export const tag = (tone, text) => el("span", `tag ${tone}`, text);

/** @type {(...children: Child[]) => HTMLElement} */
export const parts = (...children) => el("div", "parts", ...children);

/**
 * A name that an agent chose. In a bdi, its direction marks affect nothing around it.
 * A long one wraps and is never cut short, since names may differ anywhere.
 * @param {string} text
 */
export const name = (text) => el("bdi", "name", text);

/**
 * @template T
 * @typedef {{title: string, number?: boolean, wide?: boolean, cell: (row: T) => Child}} Column
 */

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[] | null} rows
 * @param {string} whenEmpty
 */
export function table(columns, rows, whenEmpty) {
  if (!rows?.length) {
    return el("p", "empty", whenEmpty);
  }
  /** @type {(tag: string, content: (column: Column<T>) => Child) => HTMLElement} */
  const line = (tag, content) => el("tr", "", ...columns.map((c) => el(tag, c.number ? "number" : c.wide ? "wrap" : "", content(c))));
  const body = rows.map((row) => line("td", (c) => c.cell(row)));
  return el("table", "", el("thead", "", line("th", (c) => c.title)), el("tbody", "", ...body));
}

/**
 * Replaces what a panel shows, unless that would take a click, the keyboard's
 * place or a selection from the operator. A panel that is held still is marked so.
 * @param {string} id
 * @param {Node[]} content
 */
export function show(id, ...content) {
  const panel = byId(id);
  const selection = getSelection();
  const selected = selection && !selection.isCollapsed && panel.contains(selection.anchorNode);
  const unchanged = content.length === panel.childNodes.length && content.every((node, i) => node.isEqualNode(panel.childNodes[i]));
  const held = !unchanged && Boolean(selected || panel.querySelector("a:hover, a:focus-visible, details[open]"));
  panel.closest("section")?.querySelector(".held")?.toggleAttribute("hidden", !held);
  if (!unchanged && !held) {
    panel.replaceChildren(...content);
  }
}

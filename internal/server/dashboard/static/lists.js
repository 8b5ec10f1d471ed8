// The lists of troubles and rejections, which both the page and its lookups show,
// and the links that start a lookup.

import { el, name, parts, table, tag } from "./dom.js";
import { clock, count, moment } from "./format.js";

/**
 * @typedef {import("./server.js").Findings} Findings
 * @typedef {import("./server.js").Trouble} Trouble
 * @typedef {import("./server.js").Cause} Cause
 */

/**
 * A lookup is named by the URL's fragment, so it can be bookmarked, and Back leaves it.
 * @type {(query: Record<string, string>, content: import("./dom.js").Child) => HTMLElement}
 */
const link = (query, content) => Object.assign(el("a", "", content), { href: `#${new URLSearchParams(query)}` });

/**
 * A name such as (put) stands for an operator's command, which has no session to show.
 * @type {(session: string) => HTMLElement}
 */
export const sessionLink = (session) => (/^\([a-z]+\)$/.test(session) ? name(session) : link({ session }, name(session)));

/** @type {(shard: string) => HTMLElement} */
export const shardLink = (shard) => link({ shard }, name(shard));

/** @type {(subject: {name: string, listing?: boolean}) => HTMLElement} */
export const subjectLink = (subject) => (subject.listing ? link({ folder: subject.name }, name(`${subject.name}*`)) : shardLink(subject.name));

/** @type {(shard: string, from: number, to: number) => HTMLElement} */
export const diffLink = (shard, from, to) => link({ diff: shard, from: String(from), to: String(to) }, tag("blue", "diff"));

/** @type {Record<string, [tone: string, label: string]>} */
const REASONS = {
  carried_read: ["amber", "old read"],
  blind_retry: ["amber", "blind retry"],
  contention: ["grey", "keeps losing"],
  replayed_key: ["amber", "same key"],
  unread_target: ["amber", "writes unread"],
  pruned: ["red", "pruned"],
  refused: ["amber", "refused"],
  shared_name: ["red", "looks shared"],
  near_read_limit: ["blue", "near its limit"],
};

/** @param {Findings} f */
export function troubleList(f) {
  const listed = f.troubles?.length ?? 0;
  const content = table(
    [
      { title: "Session", cell: (t) => sessionLink(t.session) },
      { title: "Problem", cell: (t) => tag(...(REASONS[t.reason] ?? ["grey", t.reason])) },
      { title: "Evidence", cell: evidence },
      { title: "Remedy", wide: true, cell: (t) => t.remedy },
    ],
    f.troubles,
    `${f.silent?.length ? "The nodes that answer see no" : "The nodes see no"} session that keeps failing, looks shared or nears its limit on reads.`,
  );
  const rest = f.trouble_count > listed ? [el("p", "empty", `These are ${listed} of ${count(f.trouble_count)} or more. Look one up by its name.`)] : [];
  return [...gap(f), content, ...rest];
}

/** @param {Trouble} t */
function evidence(t) {
  const what = { shared_name: "signs of several agents", near_read_limit: "distinct reads" }[t.reason] ?? `failures in a row, the last ${t.code}`;
  const { cause } = t;
  const subject = cause.name || cause.listing ? [subjectLink(cause), diffOf(cause)] : [];
  return el("div", "", `${count(t.count)} ${what}`, parts(el("span", "muted", `${clock(t.since)} to ${clock(t.last)}`), ...subject));
}

/** @param {Findings} f */
export function rejectionList(f) {
  const content = table(
    [
      { title: "Time", cell: (r) => clock(r.time) },
      { title: "Session", cell: (r) => sessionLink(r.session) },
      { title: "Answer", cell: (r) => el("span", "", tag(r.code === "stale_read" ? "amber" : "grey", r.code), r.replayed ? " replayed" : "") },
      { title: "Cause", wide: true, cell: (r) => el("div", "", ...(r.causes ?? []).map(cause), r.more > 0 ? el("span", "muted", `and ${count(r.more)} more`) : "") },
    ],
    f.rejections,
    `None since ${moment(f.since)}${f.silent?.length ? " on the nodes that answer" : ""}. Earlier ones may not have been kept.`,
  );
  return [...gap(f), content];
}

/**
 * Each node keeps only what it has seen itself, so a list says whose part it lacks.
 * @param {Findings} f
 */
export function gap({ silent }) {
  return silent?.length ? [el("p", "notice", `No answer from node ${silent.join(", node ")}, so the commits that went through there are missing here.`)] : [];
}

/** @param {Cause} c */
function cause(c) {
  if (c.current === 0) {
    return parts(subjectLink(c)); // no stale read, so there is only a name
  }
  const moved = el("span", "muted", `read ${c.read}, but ${c.current} was current, written by`);
  return parts(subjectLink(c), moved, sessionLink(c.by), c.carried ? tag("grey", "carried") : "", diffOf(c));
}

/** @param {Cause} c */
const diffOf = (c) => (c.listing || c.current === 0 ? "" : diffLink(c.name, c.read, c.current));

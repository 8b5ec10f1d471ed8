// The lists of troubles, rejections, queues and waste, which both the page and its lookups show,
// and the links that start a lookup.

import { el, name, parts, table, tag, titled } from "./dom.js";
import { clock, count, duration, moment } from "./format.js";

/**
 * @typedef {import("./server.js").Findings} Findings
 * @typedef {import("./server.js").Trouble} Trouble
 * @typedef {import("./server.js").Cause} Cause
 */

const CAUSES_SHOWN = 3;
const WAITERS_SHOWN = 3;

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

/** @type {(position: number) => HTMLElement} */
export const commitLink = (position) => link({ commit: String(position) }, String(position));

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
      { title: "Evidence", cell: (t) => evidence(f, t) },
      { title: "Remedy", wide: true, cell: (t) => t.remedy },
    ],
    f.troubles,
    `${f.silent?.length ? "The nodes that answer see no" : "The nodes see no"} session that keeps failing, looks shared or nears its limit on reads.`,
  );
  const rest = f.trouble_count > listed ? [el("p", "empty", `These are ${listed} of ${count(f.trouble_count)} or more. Look one up by its name.`)] : [];
  return [...gap(f), content, ...rest];
}

/** @type {(f: Findings, t: Trouble) => HTMLElement} */
function evidence(f, t) {
  const what = { shared_name: "signs of several agents", near_read_limit: "distinct reads" }[t.reason] ?? `failures in a row, the last ${t.code}`;
  const { cause } = t;
  const subject = cause.name || cause.listing ? [subjectLink(cause), diffOf(cause)] : [];
  return el("div", "", `${t.reason === "near_read_limit" ? "" : atLeast(f, Date.parse(t.since))}${count(t.count)} ${what}`, parts(el("span", "muted", `${clock(t.since)} to ${clock(t.last)}`), ...subject));
}

/** @param {Findings} f */
export function rejectionList(f) {
  const content = table(
    [
      { title: "Time", cell: (r) => clock(r.time) },
      { title: "Session", cell: (r) => sessionLink(r.session) },
      { title: "Answer", cell: (r) => el("span", "", tag(r.code === "stale_read" ? "amber" : "grey", r.code), r.replayed ? " replayed" : "") },
      { title: "Cause", wide: true, cell: causes },
    ],
    f.rejections,
    `None since ${moment(f.since)}${f.silent?.length ? " on the nodes that answer" : ""}. Earlier ones may not have been kept.`,
  );
  const oldest = f.rejections?.at(-1);
  const notes = [
    ...(oldest && Date.parse(oldest.time) < Date.parse(f.since) ? [`Some from before ${moment(f.since)} may be missing: a node started then, or had no room for more.`] : []),
    ...(f.abridged ? [`Rejections that named too many shards to keep, so that this search may miss them: ${count(f.abridged)}.`] : []),
  ];
  return [...gap(f), ...notes.map((note) => el("p", "notice", note)), content];
}

/** @param {import("./server.js").Rejection} r */
function causes(r) {
  const kept = (r.causes ?? []).map(cause);
  const folded = kept.splice(CAUSES_SHOWN);
  const lost = r.more > 0 ? el("span", "muted", `and ${count(r.more)} that were not kept`) : "";
  return el("div", "", ...kept, folded.length > 0 ? el("details", "", el("summary", "muted", `and ${count(folded.length + r.more)} more`), ...folded, lost) : lost);
}

/** @type {Record<string, string>} */
const WAITING = { turn: "has its turn", held: "its request is held", away: "is thinking" };

/** @param {import("./server.js").HotShard[] | null} shards null if the leader could not be asked */
export function queueList(shards) {
  /** @param {import("./server.js").Waiter} w */
  const waiter = (w) => parts(sessionLink(w.session), tag(w.state === "turn" ? "blue" : "grey", WAITING[w.state] ?? w.state), el("span", "muted", duration(w.waited_ms)));
  return table(
    [
      { title: "Shard", cell: (h) => shardLink(h.shard) },
      { title: "Waiting", number: true, cell: (h) => count(h.waiting) },
      { title: "Turns", number: true, cell: (h) => titled(el("span", "", count(h.turns)), `${count(h.lapses)} ran out unused`) },
      { title: "Think", number: true, cell: (h) => duration(h.think_ms) },
      { title: "Front of the queue", cell: (h) => el("div", "", ...(h.queue ?? []).slice(0, WAITERS_SHOWN).map(waiter)) },
    ],
    shards,
    shards ? "No shard has a queue of writers." : "The leader keeps the queues, and does not answer.",
  );
}

/**
 * @param {import("./server.js").WastefulShard[]} shards
 * @param {number} wasted by all shards
 */
export function wasteList(shards, wasted) {
  /** @type {Set<string>} */
  const explained = new Set();
  /** @param {import("./server.js").Advice} a */
  const advice = (a) => {
    const step = explained.has(a.remedy) ? "" : a.step; // each remedy is explained once
    explained.add(a.remedy);
    return parts(titled(tag("green", a.remedy), a.step), el("span", "muted", `${a.evidence}.`), a.session ? sessionLink(a.session) : "", step);
  };
  return table(
    [
      { title: "Shard", cell: subjectLink },
      { title: "Wasted", number: true, cell: (s) => count(s.wasted) },
      { title: "Of all", number: true, cell: (s) => `${count((100 * s.wasted) / wasted)}%` },
      { title: "Only cause", number: true, cell: (s) => count(s.alone) },
      { title: "What would help", wide: true, cell: (s) => (s.advice.length > 0 ? el("div", "", ...s.advice.map(advice)) : el("span", "muted", "Too few to tell, or no remedy fits.")) },
    ],
    shards,
    "No commit has lost to another session.",
  );
}

/** Returns the page's own node, without the token that its path may have, as it goes between a shell's single quotes. */
const nodeURL = () => (location.origin + location.pathname.replace(/\/t\/.*|\/[^/]*$/, "")).replaceAll("'", "%27");

/**
 * Each names the page's own node, or in another shell it could change another cluster.
 * @param {import("./server.js").Waste} waste
 */
export const commandList = ({ commands = [] }) => commands.map((c) => el("div", "command", el("p", "", `${c.purpose} `, el("span", "muted", c.gain)), el("pre", "", `${c.text} --url '${nodeURL()}'`)));

/**
 * Returns the words before a count that began at some time, if a node's share of it may be missing.
 * @type {(f: Findings, beganMs: number) => string}
 */
export const atLeast = (f, beganMs) => (f.silent?.length || Date.parse(f.started) > beganMs ? "at least " : "");

export const carriedTag = () => titled(tag("grey", "carried"), "It was read before the session's last accepted commit, and still counts.");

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
  const moved = el("span", "muted", `read ${c.read}, but `, commitLink(c.current), c.by ? " was current, after a change by" : " was current");
  return parts(subjectLink(c), moved, c.by ? sessionLink(c.by) : "", c.carried ? carriedTag() : "", diffOf(c));
}

/** @param {Cause} c */
const diffOf = (c) => (c.listing || c.current === 0 ? "" : diffLink(c.name, c.read, c.current));

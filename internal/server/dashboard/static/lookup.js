// The dialog that shows one session, shard, commit, folder, diff or search. The URL's
// fragment says which.

import { renderDiff } from "./diff.js";
import { byId, el, name, parts, table, tag } from "./dom.js";
import { bytes, clock, count, moment } from "./format.js";
import { carriedTag, commandList, commitLink, diffLink, queueList, rejectionList, sessionLink, shardLink, subjectLink, troubleList, wasteList } from "./lists.js";
import { Problem, fetchCommit, fetchDiff, fetchFindings, fetchHistory, fetchNames, fetchOverview, fetchSession } from "./server.js";

/**
 * @typedef {import("./dom.js").Child} Child
 * @typedef {import("./server.js").Session} Session
 * @typedef {import("./server.js").Read} Read
 */

const MAX_ROWS = 200;
const SESSION_HINT = "Letter case matters, and if its agent uses a token, the name is holder/name.";

/** @type {Record<string, [title: string, load: (subject: string, query: URLSearchParams) => Promise<Child[]>]>} */
const VIEWS = {
  session: ["Session", async (subject) => describeSession(await fetchSession(subject))],
  shard: ["Shard", shard],
  commit: ["Commit", commit],
  folder: ["Folder", folder],
  diff: ["Changes to", diff],
  find: ["Search for", find],
};

const dialog = /** @type {HTMLDialogElement} */ (byId("lookup"));

export function startLookups() {
  byId("search").onsubmit = (event) => {
    event.preventDefault();
    location.hash = String(new URLSearchParams({ find: /** @type {HTMLInputElement} */ (byId("search-text")).value.trim() }));
  };
  byId("lookup-refresh").onclick = open;
  byId("lookup-close").onclick = () => dialog.close();
  dialog.onclose = () => {
    if (!dialog.open && location.hash.includes("=")) {
      const focused = /** @type {HTMLElement | null} */ (document.activeElement);
      location.replace("#none"); // an empty one would scroll to the top
      (focused === document.body || dialog.contains(focused) ? byId("search-text") : focused)?.focus({ preventScroll: true });
    }
  };
  dialog.onpointerdown = ({ clientX: x, clientY: y }) => {
    const box = dialog.getBoundingClientRect();
    if (x < box.left || x > box.right || y < box.top || y > box.bottom) {
      dialog.close();
    }
  };
  addEventListener("hashchange", open);
  open();
}

async function open() {
  const query = new URLSearchParams(location.hash.slice(1));
  const kind = Object.keys(VIEWS).find((key) => query.has(key));
  if (!kind) {
    dialog.close();
    return;
  }
  const [title, load] = VIEWS[kind];
  const subject = query.get(kind) ?? "";
  const body = el("div", "", el("p", "empty", "Looking…")); // its own, so that a late answer cannot replace a later one
  byId("lookup-title").replaceChildren(`${title} `, name(subject));
  byId("lookup-time").textContent = `as of ${clock(Date.now())}`;
  byId("lookup-body").replaceChildren(body);
  if (!dialog.open) {
    // Were the focus to go back to the link afterwards, it would hold that link's panel still.
    /** @type {HTMLElement | null} */ (document.querySelector("a:focus:not(:focus-visible)"))?.blur();
    dialog.showModal();
  }
  body.replaceChildren(...(await load(subject, query).catch(failure)));
}

/** @param {Error} error */
const failure = (error) => [el("p", "notice", error.message)];

/** @type {(title: string, ...content: Child[]) => HTMLElement} */
const block = (title, ...content) => el("div", "", el("h3", "", title), el("div", "scroll", ...content));

/** @type {(total: number, what: string) => Child} */
const rest = (total, what) => (total > MAX_ROWS ? el("p", "empty", `These are the first ${MAX_ROWS} ${what}.`) : "");

/** @param {Read} r */
const isStale = (r) => r.current > r.read;

/** @param {Read} r */
function stateTag(r) {
  if (isStale(r)) return tag("amber", "stale");
  if (r.only_merge) return tag("amber", "stale but for a merge");
  return tag("green", r.moved ? "changed, current as declared" : "current");
}

/** @param {Session} s */
function describeSession(s) {
  const [summary, reads] = describeReads(s);
  const troubles = s.troubles?.length ? block("Needs attention", ...troubleList(s)) : "";
  return [summary, troubles, reads, block("Its latest rejections", ...rejectionList(s))];
}

/** @param {Session} s */
function describeReads(s) {
  const stale = s.reads.filter(isStale);
  const lists = s.reads.filter((r) => r.only_merge);
  const reads = table(
    [
      { title: "Shard", cell: whatWasRead },
      { title: "Read", number: true, cell: (r) => String(r.read) },
      { title: "State", cell: (r) => el("span", "", stateTag(r), " ", r.carried ? carriedTag() : "") },
      { title: "Latest changes since", wide: true, cell: changesSince },
    ],
    [...stale, ...lists, ...s.reads.filter((r) => !isStale(r) && !r.only_merge)].slice(0, MAX_ROWS),
    s.pruned ? "Its reads are not known." : "No read counts.",
  );
  const title = `Reads that count: ${count(s.reads.length)} (${count(s.distinct_reads.used)} distinct, of at most ${count(s.distinct_reads.limit)})`;
  return [verdict(s, stale.length), block(title, reads, rest(s.reads.length, "reads, stale ones first"))];
}

/** @type {(s: Session, stale: number) => HTMLElement} */
function verdict(s, stale) {
  if (s.pruned && s.quarantine) {
    const refused = "Its commits get 410, also in observe mode. A reset ends that. Lifting the quarantine does so only for a name that has not been used.";
    return el("p", "notice", `The cluster is in quarantine since a restore or a vouch, and cannot tell whether this session exists or what it has read. ${refused}`);
  }
  const onlyMerge = s.reads.some((r) => r.only_merge);
  if (s.observing && (s.pruned || stale > 0 || onlyMerge)) {
    const state = s.pruned ? "It is pruned" : "It has a stale read";
    return el("p", "notice", `${state}. Its commits are applied all the same if they are made in observe mode, and fail otherwise.`);
  }
  if (s.pruned) {
    return el("p", "notice", "It is pruned, so every commit gets 410 until its launcher clears the agent's memory and sends DELETE /v1/session.");
  }
  if (stale > 0) {
    const cure = "A new fetch clears a stale read only after a commit has been decided on it, since until then the plan may rest on either version.";
    return el("p", "notice", `It has ${count(stale)} stale read${stale > 1 ? "s" : ""}, so its next commit would be rejected. ${cure}`);
  }
  if (onlyMerge) {
    return el("p", "notice", "A declared list has changed, and all of it counts for this session. Its next commit would be rejected, unless that has a PUT which can be merged into the list.");
  }
  if (s.reads.length === 0) {
    return el("p", "notice", `This session is not known, or has no read that counts now. ${SESSION_HINT}`);
  }
  return el("p", "", "None of its reads would stop a commit.");
}

/** @param {Read} r */
const whatWasRead = (r) => parts(subjectLink(r), r.part ? name(JSON.stringify(r.part)) : "");

/** @param {string} position */
async function commit(position) {
  const c = await fetchCommit(position);
  const writes = table(
    [
      { title: "Shard", cell: (w) => shardLink(w.shard) },
      { title: "Was", cell: (w) => (w.deleted ? "deleted" : w.created ? "created" : "changed") },
      { title: "", wide: true, cell: (w) => diffLink(w.shard, w.before, c.position) },
    ],
    c.writes.slice(0, MAX_ROWS),
    "It wrote no shard.",
  );
  const reads = table(
    [
      { title: "Shard", cell: whatWasRead },
      { title: "Read", number: true, cell: (r) => String(r.read) },
      { title: "Now", cell: (r) => (isStale(r) ? tag("amber", "changed") : tag("green", "the same")) },
      { title: "Latest change", wide: true, cell: changesSince },
    ],
    [...c.reads.filter(isStale), ...c.reads.filter((r) => !isStale(r))].slice(0, MAX_ROWS),
    c.reads_unknown ? "" : "It rested on no read.",
  );
  return [
    el("p", "", `Accepted on ${moment(c.time)} from `, sessionLink(c.session), c.observed ? `, in observe mode. It would have got ${c.observed}.` : ""),
    c.reads_unknown || c.omitted_reads ? el("p", "notice", `The record lacks ${c.reads_unknown ? "some or all" : count(c.omitted_reads ?? 0)} of its reads.`) : "",
    block("What it wrote", writes, rest(c.writes.length, "writes")),
    block("What it rested on", reads, rest(c.reads.length, "reads, changed ones first")),
  ];
}

/** @param {Read} r */
function changesSince(r) {
  const writers = [...new Set(r.changes?.map((c) => c.by))].map(sessionLink);
  const latest = r.moved ?? r.current;
  return latest > r.read ? parts(el("span", "muted", `up to ${latest}, by`), ...writers, r.listing ? "" : diffLink(r.name, r.read, latest)) : "";
}

/**
 * @param {string} subject
 * @param {import("./server.js").Change[]} versions newest first
 */
function describeHistory(subject, versions) {
  const rows = versions.slice(0, MAX_ROWS).map((change, i) => ({ ...change, before: versions[i + 1]?.version ?? 0 }));
  const content = table(
    [
      { title: "Version", cell: (c) => commitLink(c.version) },
      { title: "Time", cell: (c) => (c.time ? moment(c.time) : "–") },
      { title: "Written by", cell: (c) => sessionLink(c.by) },
      { title: "Size", number: true, cell: (c) => (c.deleted ? "deleted" : bytes(c.bytes)) },
      { title: "", cell: (c) => diffLink(subject, c.before, c.version) },
    ],
    rows,
    "",
  );
  return block("Versions that are kept", content, rest(versions.length, "versions, newest first"));
}

/**
 * Turns the problem that says that there is no such thing into nothing.
 * @param {Error} error
 */
function absent(error) {
  if (error instanceof Problem && ["not_found", "bad_name"].includes(error.code)) {
    return null;
  }
  throw error;
}

/**
 * The nodes can be searched while the cluster has no leader, so this is shown whatever else fails.
 * @type {(title: string, filter: {text: string} | {shard: string}) => Promise<Child[]>}
 */
async function mentions(title, filter) {
  const found = await fetchFindings(filter);
  const troubles = found.troubles?.length ? block("Sessions that need attention", ...troubleList(found)) : "";
  return [troubles, block(title, ...rejectionList(found))];
}

/** @type {(...sections: Promise<Child[]>[]) => Promise<Child[]>} */
const all = async (...sections) => (await Promise.all(sections.map((section) => section.catch(failure)))).flat();

/** @param {string} subject */
function shard(subject) {
  const versions = fetchHistory(subject).then((history) => [describeHistory(subject, history.versions)]);
  return all(contention(subject), versions, mentions("Latest rejections that it caused", { shard: subject }));
}

/** @param {string} subject */
async function contention(subject) {
  const { hot_shards: hot, waste } = await fetchOverview(0);
  const queue = (hot ?? []).filter((h) => h.shard === subject).map((h) => block("It is hot, so its writers take turns", queueList([h])));
  const own = (waste?.shards ?? []).filter((s) => s.name === subject && !s.listing);
  return own.length > 0 ? [...queue, block("Its wasted attempts", wasteList(own, waste.wasted)), ...commandList(waste)] : queue;
}

/** @param {string} prefix */
async function folder(prefix) {
  const names = (await fetchNames(prefix)).shards ?? [];
  const content = table([{ title: "Shard", cell: shardLink }], names.slice(0, MAX_ROWS), "There are no shards beneath it.");
  return [block("Shards beneath it", content, rest(names.length, "shards"))];
}

/** @param {string} text */
function find(text) {
  const asSession = fetchSession(text).then((s) => {
    const known = s.reads.length > 0 || s.pruned;
    return known ? [el("h3", "", "Session ", sessionLink(text)), ...describeReads(s)] : [el("p", "empty", `No session of exactly this name has a read that counts. ${SESSION_HINT}`)];
  });
  const asShard = fetchHistory(text)
    .catch(absent)
    .then(async (history) => (history ? [el("h3", "", "Shard ", shardLink(text)), ...(await contention(text)), describeHistory(text, history.versions)] : [el("p", "empty", "No shard has exactly this name.")]));
  const asCommit = /^\d{1,16}$/.test(text) ? [commit(text).then((found) => [el("h3", "", "Commit ", commitLink(Number(text))), ...found])] : [];
  return all(...asCommit, asSession, ...(text.endsWith("/") ? [folder(text)] : [asShard, completions(text)]), mentions("Latest rejections with this in a name", { text }));
}

/** @param {string} text */
async function completions(text) {
  const page = await fetchNames(text.slice(0, text.lastIndexOf("/") + 1), text).catch(absent);
  const names = (page?.shards ?? []).filter((found) => found.startsWith(text));
  const content = table([{ title: "Shard", cell: shardLink }], names.slice(0, MAX_ROWS), "");
  return names.length > 0 ? [block("Shards whose names start so", content, rest(names.length, "shards"))] : [];
}

/** @type {(subject: string, query: URLSearchParams) => Promise<Child[]>} */
async function diff(subject, query) {
  const { steps, earlier, incomplete } = await fetchDiff(subject, query.get("from") ?? "", query.get("to") ?? "");
  const each = (steps ?? []).map((step) => {
    const heading = el("h3", "", "Version ", commitLink(step.version), `, at ${clock(step.time)} by `, sessionLink(step.by));
    return el("div", "step", heading, step.note && el("p", "", step.note), step.diff && renderDiff(step.diff));
  });
  return [
    el("p", "muted", `Each write after version ${query.get("from")}, up to ${query.get("to")}, of `, shardLink(subject)),
    incomplete ? el("p", "notice", "That first version is no longer kept, and some writes after it may be missing too.") : "",
    earlier > 0 ? el("p", "notice", `${count(earlier)} earlier writes are left out. The shard's history has them.`) : "",
    ...each,
  ];
}

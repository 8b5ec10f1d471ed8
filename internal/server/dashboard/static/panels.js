// One function for each part of the page that an overview fills.

import { openDiff } from "./diff.js";
import { byId, el, name, parts, show, table, tag, titled } from "./dom.js";
import { bytes, clock, count, duration } from "./format.js";

/**
 * @typedef {import("./server.js").Overview} Overview
 * @typedef {import("./server.js").Member} Member
 * @typedef {import("./server.js").Usage} Usage
 * @typedef {import("./server.js").Cause} Cause
 * @typedef {import("./server.js").HotShard} HotShard
 */

const WAITERS_SHOWN = 3;

/** @param {Overview} o */
export function showOverview(o) {
  for (const panel of [header, nodes, partitions, hotShards, blocked, rejections]) {
    panel(o);
  }
}

/** @param {Error} error */
export function showFailure(error) {
  show("health", tag("red", "Out of date"));
  byId("summary").textContent = error.message;
}

/** @param {Overview} o */
function header(o) {
  const order = o.leader < 0 ? [] : [`node ${o.leader} leads term ${o.term}`];
  byId("summary").textContent = [...order, `position ${count(o.position)}`, `seen from node ${o.node}`].join(" · ");
  show("health", health(o));
}

/** @param {Overview} o */
function health(o) {
  const members = o.nodes ?? [];
  const silent = members.filter((n) => !n.up).length;
  if (o.leader < 0) {
    return tag("red", "No leader");
  }
  if (silent > 0) {
    const tone = o.partitions?.some((p) => p.health === "no_majority") ? "red" : "amber";
    return tag(tone, `No answer from ${silent} of ${members.length} nodes`);
  }
  return members.some((n) => n.usage?.missing_blobs) ? tag("blue", "Catching up") : tag("green", "Healthy");
}

/** @param {Overview} o */
function nodes(o) {
  /** @param {Member} n */
  const role = (n) => (n.id === o.leader ? "leader" : n.sequencer ? "sequencer member" : "gateway");
  /** @param {Member} n */
  const state = (n) => (!n.up ? tag("red", "no answer") : n.leaving ? tag("amber", "leaving") : tag("green", "up"));
  /** @type {(title: string, figure: (n: Member, usage: Usage) => string) => import("./dom.js").Column<Member>} */
  const reported = (title, figure) => ({ title, number: true, cell: (n) => (n.usage ? figure(n, n.usage) : "–") });
  const content = table(
    [
      { title: "Node", cell: (n) => parts(String(n.id), name(n.url), el("span", "muted", n.zone ?? "")) },
      { title: "State", cell: state },
      { title: "Role", cell: role },
      { title: "Partitions", number: true, cell: (n) => count(n.partitions) },
      reported("Reads/s", (n) => count(n.rates.reads)),
      reported("Accepted/s", (n) => count(n.rates.accepted)),
      reported("Log", (_, u) => bytes(u.log_bytes)),
      reported("Data", (_, u) => bytes(u.database_bytes + u.blob_bytes)),
      reported("Missing bodies", (_, u) => count(u.missing_blobs)),
    ],
    o.nodes,
    "This node has not found its cluster yet.",
  );
  show("nodes", content);
}

/** @param {Overview} o */
function partitions(o) {
  const all = o.partitions ?? [];
  const cells = all.map((p, i) => titled(el("span", p.health), `Partition ${i}, on nodes ${p.replicas.join(", ")}`));
  const legend = ["whole", "moving", "degraded", "no_majority"].flatMap((health) => {
    const n = all.filter((p) => p.health === health).length;
    return n > 0 ? [el("span", `dot ${health}`, `${n} ${health.replace("_", " ")}`)] : [];
  });
  show("partitions", el("div", "cells", ...cells), el("div", "legend", ...legend));
}

/** @param {Overview} o */
function hotShards(o) {
  const content = table(
    [
      { title: "Shard", cell: (h) => name(h.shard) },
      { title: "Waiting", number: true, cell: (h) => count(h.waiting) },
      { title: "Turns", number: true, cell: (h) => titled(el("span", "", count(h.turns)), `${count(h.lapses)} ran out unused`) },
      { title: "Think", number: true, cell: (h) => duration(h.think_ms) },
      { title: "Front of the queue", cell: queue },
    ],
    o.hot_shards,
    o.hot_shards ? "No shard has a queue of writers." : "The leader keeps the queues, and does not answer.",
  );
  show("hot", content);
}

/** @param {HotShard} h */
function queue(h) {
  const front = (h.queue ?? []).slice(0, WAITERS_SHOWN);
  const waiters = front.map((w) => parts(name(w.session), tag(w.state === "turn" ? "blue" : "grey", w.state), el("span", "muted", duration(w.waited_ms))));
  return el("div", "", ...waiters);
}

/** @param {Overview} o */
function blocked(o) {
  const listed = o.blocked?.length ?? 0;
  byId("blocked-count").textContent = o.blocked_count > listed ? `${listed} of ${count(o.blocked_count)} or more` : "";
  byId("remedy").hidden = listed === 0;
  const content = table(
    [
      { title: "Session", cell: (b) => name(b.session) },
      { title: "Rejections", number: true, cell: (b) => count(b.rejections) },
      { title: "Since", cell: (b) => clock(b.since) },
      { title: "Blocked by", cell: (b) => parts(subject(b.cause), diffButton(b.cause)) },
    ],
    o.blocked,
    "No session is blocked by reads from before its last accepted commit.",
  );
  show("blocked", content);
}

/** @param {Overview} o */
function rejections(o) {
  const content = table(
    [
      { title: "Time", cell: (r) => clock(r.time) },
      { title: "Session", cell: (r) => name(r.session) },
      { title: "Verdict", cell: (r) => tag(r.verdict === "stale_read" ? "amber" : "grey", r.verdict) },
      { title: "Cause", cell: (r) => el("div", "", ...(r.causes ?? []).map(cause), r.more > 0 ? el("span", "muted", `and ${count(r.more)} more`) : "") },
    ],
    o.rejections,
    "No commit has been rejected since the nodes started.",
  );
  show("rejections", content);
}

/** @param {Cause} c */
function cause(c) {
  if (c.current === 0) {
    return parts(subject(c)); // no stale read, so there is only a name
  }
  const moved = el("span", "muted", `read at ${c.read}, moved to ${c.current} by`);
  return parts(subject(c), moved, name(c.by), c.carried ? tag("grey", "carried") : "", diffButton(c));
}

/** @param {Cause} c */
const subject = (c) => name(c.listing ? `${c.name}*` : c.name);

/** @param {Cause} c */
function diffButton(c) {
  if (c.listing) {
    return "";
  }
  const button = titled(el("button", "link", "diff"), `Version ${c.read} to ${c.current}`);
  button.onclick = (event) => {
    if (event.detail > 0) {
      button.blur(); // by a pointer: were the focus to come back here, it would hold the panel still
    }
    openDiff(c);
  };
  return button;
}

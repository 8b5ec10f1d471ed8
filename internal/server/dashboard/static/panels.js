// One function for each part of the page that an overview fills.

import { byId, el, name, parts, show, table, tag, titled } from "./dom.js";
import { bytes, count, duration } from "./format.js";
import { gap, rejectionList, sessionLink, shardLink, subjectLink, troubleList } from "./lists.js";

/**
 * @typedef {import("./server.js").Overview} Overview
 * @typedef {import("./server.js").Member} Member
 * @typedef {import("./server.js").Usage} Usage
 * @typedef {import("./server.js").HotShard} HotShard
 */

const WAITERS_SHOWN = 3;
const TONES = { fine: "green", recovering: "blue", impaired: "amber", down: "red" };

/** @param {Overview} o */
export function showOverview(o) {
  for (const panel of [header, nodes, partitions, hotShards, waste, troubles, rejections]) {
    panel(o);
  }
}

/**
 * Says that the whole page is no longer live.
 * @param {string} tone
 * @param {string} state
 * @param {string} why
 */
export function showFrozen(tone, state, why) {
  byId("health").replaceChildren(tag(tone, state));
  byId("summary").textContent = why;
  document.querySelector("main")?.classList.add("outdated");
}

/** @param {Overview} o */
function header(o) {
  const order = o.leader < 0 ? [] : [`node ${o.leader} leads term ${o.term}`];
  byId("summary").textContent = [...order, `position ${count(o.position)}`, `seen from node ${o.node}`].join(" · ");
  const health = tag(TONES[o.condition.severity], o.condition.text);
  if (!health.isEqualNode(byId("health").firstChild)) {
    byId("health").replaceChildren(health); // only on a change, since a screen reader announces each
  }
  byId("plots-gap").hidden = !o.silent?.length;
  document.querySelector("main")?.classList.remove("outdated");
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
      { title: "Shard", cell: (h) => shardLink(h.shard) },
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
  const waiters = front.map((w) => parts(sessionLink(w.session), tag(w.state === "turn" ? "blue" : "grey", w.state), el("span", "muted", duration(w.waited_ms))));
  return el("div", "", ...waiters);
}

/** @param {Overview} o */
function waste(o) {
  const { wasted, shards } = o.waste;
  byId("waste-total").textContent = `${count(wasted)} in the last five minutes${o.observing ? ", had the rules been enforced" : ""}`;
  /** @type {Set<string>} */
  const explained = new Set();
  /** @param {import("./server.js").Advice} a */
  const advice = (a) => {
    const step = explained.has(a.remedy) ? "" : a.step; // each remedy is explained once
    explained.add(a.remedy);
    return parts(titled(tag("green", a.remedy), a.step), el("span", "muted", `${a.evidence}.`), step);
  };
  const content = table(
    [
      { title: "Shard", cell: subjectLink },
      { title: "Wasted", number: true, cell: (s) => count(s.wasted) },
      { title: "Of all", number: true, cell: (s) => `${count((100 * s.wasted) / wasted)}%` },
      { title: "Only cause", number: true, cell: (s) => count(s.alone) },
      { title: "What would help", wide: true, cell: (s) => (s.advice.length > 0 ? el("div", "", ...s.advice.map(advice)) : el("span", "muted", "Too few to tell.")) },
    ],
    shards,
    "No commit has lost to another session.",
  );
  show("waste", ...gap(o), content);
}

/** @param {Overview} o */
function troubles(o) {
  show("troubles", ...troubleList(o));
}

/** @param {Overview} o */
function rejections(o) {
  show("rejections", ...rejectionList(o));
}

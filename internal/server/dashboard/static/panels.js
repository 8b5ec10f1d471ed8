// One function for each part of the page that an overview fills.

import { byId, el, name, parts, show, table, tag, titled } from "./dom.js";
import { bytes, clock, count } from "./format.js";
import { atLeast, commandList, gap, queueList, rejectionList, sessionLink, shardLink, troubleList, wasteList } from "./lists.js";

/**
 * @typedef {import("./server.js").Overview} Overview
 * @typedef {import("./server.js").ClusterNode} ClusterNode
 * @typedef {import("./server.js").Usage} Usage
 */

const WASTE_WINDOW_MS = 300_000;
const TONES = { fine: "green", recovering: "blue", impaired: "amber", down: "red" };

/** @param {Overview} o */
export function showOverview(o) {
  for (const panel of [header, nodes, partitions, hotShards, waste, holders, refusals, troubles, rejections]) {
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
  byId("frozen").hidden = !byId("frozen").textContent;
}

/** @param {Overview} o */
function header(o) {
  const order = o.leader < 0 ? [] : [`node ${o.leader} leads term ${o.term}`];
  byId("summary").textContent = [...order, `position ${count(o.position)}`, `seen from node ${o.node}`].join(" · ");
  const health = tag(TONES[o.condition.severity], o.condition.text);
  if (!health.isEqualNode(byId("health").firstChild)) {
    byId("health").replaceChildren(health); // only on a change, since a screen reader announces each
  }
  Object.assign(byId("frozen"), { hidden: true, textContent: `All that follows, the nodes' states too, is as of ${clock(o.time)}.` });
  document.querySelector("main")?.classList.remove("outdated");
}

/** @param {Overview} o */
function nodes(o) {
  /** @param {ClusterNode} n */
  const role = (n) => (n.id === o.leader ? "leader" : n.sequencer ? "sequencer member" : "gateway");
  /** @param {ClusterNode} n */
  const state = (n) => {
    const amiss = [...(n.leaving ? [tag("amber", "leaving")] : []), ...(n.reasons ?? []).map((r) => titled(tag("amber", r.code.replaceAll("_", " ")), r.text))];
    if (n.still_seconds) {
      amiss.push(titled(tag("amber", `stood still ${n.still_seconds} s`), "Its process did not run for at least so long of the last 30 s. The plots may lack the waits of that time."));
    }
    return !n.up ? tag("red", "no answer") : amiss.length > 0 ? parts(...amiss) : tag("green", "up");
  };
  /** @type {(title: string, figure: (n: ClusterNode, usage: Usage) => string) => import("./dom.js").Column<ClusterNode>} */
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
  show("hot", queueList(o.hot_shards));
}

/** @param {Overview} o */
function refusals(o) {
  byId("refusals-section").hidden = !o.refusals?.length;
  const content = table(
    [
      { title: "Answer", cell: (r) => tag("amber", r.code) },
      { title: "Request", cell: (r) => r.kind },
      { title: "Times", number: true, cell: (r) => atLeast(o, Date.parse(r.since)) + count(r.count) },
      { title: "When", cell: (r) => `${clock(r.since)} to ${clock(r.last)}` },
      { title: "The last", wide: true, cell: (r) => parts(r.session ? sessionLink(r.session) : el("span", "muted", "no session was identified"), r.shard && shardLink(r.shard)) },
    ],
    o.refusals,
    "",
  );
  show("refusals", ...gap(o), content);
}

/** @param {Overview} o */
function waste(o) {
  const { wasted, shards } = o.waste;
  byId("waste-total").textContent = `${atLeast(o, Date.parse(o.time) - WASTE_WINDOW_MS)}${count(wasted)} in the last 4 to 5 minutes${o.observing ? ", had the rules been enforced" : ""}`;
  show("waste", ...gap(o), wasteList(shards, wasted));
  show("commands", ...commandList(o.waste));
}

/** @param {Overview} o */
function holders(o) {
  const content = table(
    [
      { title: "Holder", cell: (h) => (h.name ? name(h.name) : el("span", "muted", "no token")) },
      { title: "Wasted", number: true, cell: (h) => count(h.wasted) },
      { title: "Share", number: true, cell: (h) => tag(h.wasted > h.accepted ? "amber" : "grey", `${count((100 * h.wasted) / (h.wasted + h.accepted))}%`) },
    ],
    o.waste.holders,
    "No holder has lost a commit.",
  );
  show("holders", content);
}

/** @param {Overview} o */
function troubles(o) {
  show("troubles", ...troubleList(o));
}

/** @param {Overview} o */
function rejections(o) {
  show("rejections", ...rejectionList(o));
}

// Asks for an overview each second, while the page is in view and not paused.

import { byId } from "./dom.js";
import { clock } from "./format.js";
import { startLookups } from "./lookup.js";
import { showFrozen, showOverview } from "./panels.js";
import { Plot, rates, waits } from "./plot.js";
import { fetchOverview } from "./server.js";

const KEPT_SECONDS = 300;
/** The latest seconds are asked for again, since a node may have been late with them. */
const OVERLAP_SECONDS = 2;
/** A node answers within this time even if it has to wait for another that is silent. */
const LATE_MS = 1500;

const plots = [
  new Plot("Requests per second", rates, [
    { label: "reads served", tone: "blue", key: "reads" },
    { label: "refused", tone: "amber", key: "refused" },
    { label: "429, 503", tone: "red", key: "failed" },
    { label: "all", tone: "pale", key: "answered" },
  ]),
  new Plot("Commits per second", rates, [
    { label: "accepted", tone: "green", key: "accepted" },
    { label: "rejected", tone: "amber", key: "rejected" },
    { label: "refused or replayed", tone: "grey", key: "unjudged" },
  ]),
  new Plot("Read wait", waits, [
    { label: "p99", tone: "blue", key: "read_p99_ms" },
    { label: "median", tone: "pale", key: "read_p50_ms" },
  ]),
  new Plot("Commit wait", waits, [
    { label: "p99", tone: "blue", key: "commit_p99_ms" },
    { label: "median", tone: "pale", key: "commit_p50_ms" },
  ]),
];

/**
 * Oldest first. The page keeps them, so a node's past stays in the plots when it goes down.
 * @type {import("./server.js").Second[]}
 */
let seconds = [];
let askedAtMs = -Infinity;
let paused = false;
/** Whether the last overview was not shown, for a silence that was new. */
let doubted = false;
/**
 * The nodes that the last overview had no answer from, and -1 if it heard no leader.
 * @type {number[]}
 */
let silent = [];
/** Whether a node has answered again since the whole of the plots was last asked for. */
let hasGap = false;

async function refresh() {
  const nowMs = Date.now();
  const missed = hasGap ? KEPT_SECONDS : Math.ceil(Math.abs(nowMs - askedAtMs) / 1000);
  const late = setTimeout(() => paused || showFrozen("red", "Out of date", "This node's answer is late. Any other serves the same page."), LATE_MS);
  const overview = await fetchOverview(Math.min(missed + OVERLAP_SECONDS, KEPT_SECONDS)).finally(() => clearTimeout(late));
  if (paused) {
    return;
  }
  const silentBefore = silent;
  silent = [...(overview.silent ?? []), ...(overview.leader < 0 ? [-1] : [])];
  askedAtMs = nowMs;
  hasGap = silentBefore.some((id) => !silent.includes(id));
  keep(overview.seconds ?? []);
  // To a node that has just stood still, all others are silent. So a silence is believed only when it is seen again.
  doubted = !doubted && silent.some((id) => !silentBefore.includes(id));
  if (doubted) {
    showFrozen("grey", "Checking", `Node ${overview.node} has not heard from another, and is asking again.`);
    return;
  }
  plots.forEach((plot) => plot.show(seconds));
  byId("plots-gap").hidden = !seconds.some((s) => s.partial);
  showOverview(overview);
  showObserving(overview);
}

/**
 * Adds some seconds to the plots. One that is there already stays if it has the share of more nodes.
 * @param {import("./server.js").Second[]} fresh newest first
 */
function keep(fresh) {
  const byTime = new Map(seconds.map((s) => [s.unix, s]));
  for (const s of fresh) {
    if (s.nodes >= (byTime.get(s.unix)?.nodes ?? 0)) {
      byTime.set(s.unix, s);
    }
  }
  if (fresh.length > 0) {
    const latest = fresh[0].unix;
    seconds = [...byTime.values()].filter((s) => s.unix >= latest - KEPT_SECONDS && s.unix <= latest).sort((a, b) => a.unix - b.unix);
  }
}

/** @param {import("./server.js").Overview} overview */
function showObserving({ observing, observed_holders: holders = [] }) {
  const banner = byId("observing");
  const whom = observing ? "the whole cluster" : `the tokens of ${holders.join(", ")}`;
  const text = `Observe mode for ${whom}: stale commits are applied, and count here as accepted. The command “readgate observed” reports them.`;
  banner.hidden = !observing && holders.length === 0;
  if (!banner.hidden && banner.textContent !== text) {
    banner.textContent = text;
  }
}

async function poll() {
  if (!paused && !document.hidden) {
    await refresh().catch((/** @type {Error} */ error) => showFrozen("red", "Out of date", error.message));
  }
  setTimeout(poll, 1000);
}

byId("plots").append(...plots.map((plot) => plot.element));
byId("pause").onclick = () => {
  paused = !paused;
  byId("pause").textContent = paused ? "Resume" : "Pause";
  if (paused) {
    showFrozen("grey", "Paused", Number.isFinite(askedAtMs) ? `as of ${clock(askedAtMs)}` : "");
  }
};
startLookups();
poll();

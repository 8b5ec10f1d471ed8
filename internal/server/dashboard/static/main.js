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

const plots = [
  new Plot("Requests per second", rates, [
    { label: "reads", tone: "blue", key: "reads" },
    { label: "429 or 503, any kind", tone: "red", key: "failed" },
  ]),
  new Plot("Commits per second", rates, [
    { label: "accepted", tone: "green", key: "accepted" },
    { label: "rejected", tone: "amber", key: "rejected" },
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

async function refresh() {
  const nowMs = Date.now();
  const missed = Math.ceil(Math.abs(nowMs - askedAtMs) / 1000);
  const overview = await fetchOverview(Math.min(missed + OVERLAP_SECONDS, KEPT_SECONDS));
  if (paused) {
    return;
  }
  askedAtMs = nowMs;
  const fresh = (overview.seconds ?? []).reverse();
  if (fresh.length > 0) {
    const keptFrom = fresh[fresh.length - 1].unix - KEPT_SECONDS;
    seconds = [...seconds.filter((s) => s.unix >= keptFrom && s.unix < fresh[0].unix), ...fresh];
  }
  plots.forEach((plot) => plot.show(seconds));
  showOverview(overview);
  showObserving(overview);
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

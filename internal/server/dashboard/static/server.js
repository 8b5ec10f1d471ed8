// What the node sends, and how to ask for it. The types follow internal/server/monitor.

/**
 * @typedef {{reads: number, accepted: number, rejected: number, failed: number}} Rates
 * @typedef {Rates & {unix: number, read_p50_ms: number, read_p99_ms: number, commit_p50_ms: number, commit_p99_ms: number}} Second
 * @typedef {{log_bytes: number, database_bytes: number, blob_bytes: number, missing_blobs: number}} Usage
 * @typedef {{id: number, url: string, zone?: string, up: boolean, sequencer: boolean, leaving?: boolean, partitions: number, usage: Usage | null, rates: Rates}} Member
 * @typedef {{replicas: number[], health: "whole" | "moving" | "degraded" | "no_majority"}} Partition
 * @typedef {{name: string, listing: boolean, read: number, current: number, by: string, carried: boolean}} Cause
 * @typedef {{time: string, session: string, verdict: string, causes: Cause[] | null, more: number}} Rejection
 * @typedef {{session: string, rejections: number, since: string, cause: Cause}} Blocked
 * @typedef {{session: string, state: string, losses: number, waited_ms: number}} Waiter
 * @typedef {{shard: string, think_ms: number, turns: number, lapses: number, waiting: number, queue: Waiter[] | null}} HotShard
 *
 * @typedef {object} Overview
 * @property {string} time
 * @property {number} node
 * @property {number} leader -1 if there is none
 * @property {number} term
 * @property {number} position
 * @property {Member[] | null} nodes
 * @property {Partition[] | null} partitions
 * @property {Second[] | null} seconds
 * @property {Rejection[] | null} rejections
 * @property {Blocked[] | null} blocked
 * @property {number} blocked_count
 * @property {HotShard[] | null} hot_shards
 */

const TIMEOUT_MS = 5000;

/** @type {(seconds: number) => Promise<Overview>} */
export const fetchOverview = (seconds) => get("overview", { seconds: String(seconds) });

/** @type {(cause: Cause) => Promise<{diff: string, note: string}>} */
export const fetchDiff = (cause) => get("diff", { shard: cause.name, from: String(cause.read), to: String(cause.current) });

/**
 * Throws an Error whose message is fit to show.
 * @param {string} what
 * @param {Record<string, string>} query
 */
async function get(what, query) {
  // Not a relative URL: that would inherit user:password@, which fetch refuses.
  // A space is %20, because a node refuses a plus sign that could mean either.
  const url = `${location.origin}${location.pathname}/${what}?${String(new URLSearchParams(query)).replaceAll("+", "%20")}`;
  const abort = new AbortController();
  const timer = setTimeout(() => abort.abort(), TIMEOUT_MS);
  let answer, body;
  try {
    answer = await fetch(url, { signal: abort.signal });
    body = await answer.json();
  } catch {
    throw new Error("This node does not answer. Any other serves the same page.");
  } finally {
    clearTimeout(timer);
  }
  if (!answer.ok) {
    throw new Error(body.code === "version_gone" ? "One of these versions is no longer kept." : body.detail);
  }
  return body;
}

// What the node sends, and how to ask for it. The types follow internal/server/monitor.

/**
 * @typedef {{reads: number, accepted: number, rejected: number, unjudged: number, refused: number, failed: number, answered: number}} Rates
 * @typedef {Rates & {read_p50_ms: number, read_p99_ms: number, commit_p50_ms: number, commit_p99_ms: number}} Figures
 * @typedef {Figures & {unix: number, nodes: number, partial?: boolean}} Second
 * @typedef {{log_bytes: number, database_bytes: number, blob_bytes: number, missing_blobs: number}} Usage
 * @typedef {{id: number, url: string, zone?: string, up: boolean, sequencer: boolean, leaving?: boolean, partitions: number, usage: Usage | null, reasons?: {code: string, text: string}[], rates: Rates, still_seconds?: number}} ClusterNode
 * @typedef {{kind: string, code: string, count: number, since: string, last: string, session: string, shard: string}} Refusal
 * @typedef {{replicas: number[], health: "whole" | "moving" | "degraded" | "no_majority"}} Partition
 * @typedef {{name: string, listing: boolean, read: number, current: number, by: string, carried: boolean}} Cause
 * @typedef {{time: string, session: string, code: string, replayed: boolean, causes: Cause[] | null, more: number}} Rejection
 * @typedef {{session: string, reason: string, remedy: string, code: string, count: number, since: string, last: string, cause: Cause}} Trouble
 * @typedef {{rejections: Rejection[] | null, troubles: Trouble[] | null, trouble_count: number, abridged?: number, since: string, started: string, silent: number[] | null}} Findings
 * @typedef {{version: number, by: string, time?: string, bytes: number, deleted?: boolean}} Change
 * @typedef {{name: string, listing?: boolean, part?: object, read: number, current: number, moved?: number, only_merge?: boolean, carried?: boolean, changes?: Change[]}} Read
 * @typedef {Findings & {reads: Read[], pruned: boolean, quarantine: boolean, observing?: boolean, distinct_reads: {used: number, limit: number}}} Session
 * @typedef {{shard: string, before: number, created?: boolean, deleted?: boolean}} Write
 * @typedef {{position: number, time: string, session: string, observed?: string, writes: Write[], reads: Read[], omitted_reads?: number, reads_unknown?: boolean}} Commit
 * @typedef {{version: number, by: string, time: string, diff: string, note: string}} Step
 * @typedef {{session: string, state: string, losses: number, waited_ms: number}} Waiter
 * @typedef {{shard: string, think_ms: number, turns: number, lapses: number, waiting: number, queue: Waiter[] | null}} HotShard
 * @typedef {{remedy: string, share: number, evidence: string, step: string, session?: string}} Advice
 * @typedef {{name: string, listing?: boolean, wasted: number, alone: number, advice: Advice[]}} WastefulShard
 * @typedef {{name: string, wasted: number, observed: number, accepted: number}} WastefulHolder
 * @typedef {{purpose: string, text: string, gain: string}} Command
 * @typedef {{wasted: number, shards: WastefulShard[], holders: WastefulHolder[] | null, commands?: Command[]}} Waste
 *
 * @typedef {Findings & Cluster} Overview
 * @typedef {object} Cluster
 * @property {string} time
 * @property {number} node
 * @property {number} leader -1 if there is none
 * @property {number} term
 * @property {number} position
 * @property {ClusterNode[] | null} nodes
 * @property {Refusal[] | null} refusals
 * @property {Partition[] | null} partitions
 * @property {Second[] | null} seconds
 * @property {{severity: "fine" | "recovering" | "impaired" | "down", text: string}} condition
 * @property {HotShard[] | null} hot_shards
 * @property {Waste} waste
 * @property {boolean} observing
 * @property {string[]} [observed_holders]
 */

const TIMEOUT_MS = 5000;

/** @type {(seconds: number) => Promise<Overview>} */
export const fetchOverview = (seconds) => get("dashboard/overview", { seconds: String(seconds) });

/** @type {(filter: {text: string} | {shard: string}) => Promise<Findings>} */
export const fetchFindings = (filter) => get("dashboard/search", filter);

/** @type {(shard: string, from: string, to: string) => Promise<{steps: Step[] | null, earlier: number, incomplete: boolean}>} */
export const fetchDiff = (shard, from, to) => throughLeader("dashboard/diff", { shard, from, to });

/** @type {(name: string) => Promise<Session>} */
export const fetchSession = (name) => throughLeader("v1/admin/session", { name });

/** @type {(name: string) => Promise<{versions: Change[]}>} */
export const fetchHistory = (name) => throughLeader("v1/admin/history", { name });

/** @type {(prefix: string, after?: string) => Promise<{shards: string[] | null, more: boolean}>} */
export const fetchNames = (prefix, after = "") => throughLeader("v1/admin/names", { prefix, after });

/** @type {(position: string) => Promise<Commit>} */
export const fetchCommit = (position) => throughLeader("v1/admin/commit", { position });

/** An answer that is a problem. */
export class Problem extends Error {
  /** @param {{code: string, detail: string}} body */
  constructor({ code, detail }) {
    /** @type {Record<string, string>} */
    const advice = {
      overloaded: "This node is overloaded and answers 429. Any other serves the same page.",
      unauthorized: `${detail?.replace(/: .*/, "")}. Open the page again with another admin token.`,
    };
    super(advice[code] ?? detail);
    this.code = code;
  }
}

/**
 * Asks for something that a node can give only while its cluster serves. The node would wait for that, and
 * seem not to answer, so an overview is asked for too, which tells whose fault a silence is.
 * @param {string} path
 * @param {Record<string, string>} query
 */
function throughLeader(path, query) {
  const overview = fetchOverview(0).catch(() => null);
  const answer = get(path, query).catch(async (error) => {
    throw error instanceof Problem || !(await overview) ? error : new Error("This node answers, but its cluster could not look that up in time.");
  });
  const leaderless = overview.then((o) => (o && o.leader < 0 ? Promise.reject(new Error("This node hears no leader, and needs one to look that up.")) : answer));
  return Promise.race([answer, leaderless]);
}

/**
 * Throws an Error whose message is fit to show.
 * @param {string} path beside the page's own
 * @param {Record<string, string>} query
 */
async function get(path, query) {
  // Not a relative URL: that would inherit user:password@, which fetch refuses.
  // A space is %20, because a node refuses a plus sign that could mean either.
  const url = `${location.origin}${location.pathname.replace(/[^/]*$/, "")}${path}?${String(new URLSearchParams(query)).replaceAll("+", "%20")}`;
  const abort = new AbortController();
  const timer = setTimeout(() => abort.abort(), TIMEOUT_MS);
  let answer, body;
  try {
    // With this header a 401 asks for no password, so the browser hands it over and the page can show its cause.
    answer = await fetch(url, { signal: abort.signal, headers: { "X-Requested-With": "dashboard" } });
    body = await answer.json();
  } catch {
    throw new Error("This node does not answer. Any other serves the same page.");
  } finally {
    clearTimeout(timer);
  }
  if (!answer.ok) {
    throw new Problem(body);
  }
  return body;
}

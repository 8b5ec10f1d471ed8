# Listing the sessions

## The problem
In a trial, twelve agents with fixed names wasted 72% of their attempts, and the dashboard listed one session. An operator could ask `why` about a name, but had no way to learn the names.
Replicas cannot say: they keep a session under the hash of its name, and the log carries only that hash.

## Where the names come from
None of the losers was built.

| source | it has | it costs |
|---|---|---|
| The name in each session's first read, kept by the replicas | every session, for ever | A new form of the log and of the records. A gateway does not know that a read is the first until it has been placed, so most reads would carry the name. |
| The record of commits | those with an accept | Nothing for a request. But it lacks the very sessions that are stuck, and at the peak one minute of it is about a million commits to page through. |
| The monitor's sample of reads, and its rejections | those that lose, or read hundreds of shards | Nothing, but an operator who has just made one request would not find it. |
| A table by hash, which each request updates | all recent ones | A hash and a miss in the processor's cache for each request. |
| **A note when a connection changes its session, and every 5 s after** | all recent ones | Chosen. A request compares its session and its time with two fields of its connection. |

The notes are appended to the same kind of chunks as the rejections, with no index. Sorting, filtering and merging are left to the question, which is rare.
Losses come from those rejections, and each listed session's reads from one of its replicas.

The price is that the list reaches back only as far as the nodes' memories: to the latest restart, or over about 400,000 notes on each node. It says how far that is.

## Two rounds
Each node gives its first sessions in the order that was asked for. A session that moves between nodes would then have only some of its losses, so the candidates are asked about again by name.
One whose losses are spread so thinly that it leads on no node can still be missed by `--losing`.

# Taking a purged text out of sessions

## The problem
A [purge](purge.md) reached only its shard's partition. But a read of a part is named by its question, which may be a whole line or a heading, and a merging session keeps its own changes.
That text lies in the session's partition, [and stayed there](bugs/purge-spares-taken-line.md):

| where | in what form |
|---|---|
| the session | its reads, those that a cancellation could bring back, forgiven reads, held refusals, its offer, its holdings |
| its earlier records | hidden in pages, and as raw events in the parts of a long session |
| outcomes | a take's line, the reads that a rejection names, and attachments |
| the record of commits | read sets, some of them deltas from others |

Two things must hold while it is taken out. No commit that would have been rejected may pass, and no key may get another verdict.

## Options for the session
| option | result |
|---|---|
| Name a question by its hash | Not built. `lines=` and `section=` cannot be evaluated from a hash. |
| Encrypt questions under a key of the shard's, which the purge destroys | Not built. Every read of a part would pay, and what release 9 has stored would stay. |
| Prune each session that quotes the shard | Not built. It is safe and short, but a purge of a team's list of tasks would need a launcher to reset every agent. |
| One event for each partition, applied as sessions are loaded, like a cutoff | Not built. The gateways' caches would not see it, and a commit in flight would name the line again. |
| Keep each read, with its question blanked | Not built. The agent could never ask that question again, and a take-back would no longer find its read. |
| **An event of the session, which puts one stale read of the whole shard in place of all** | Chosen. |

The event is a glimpse with a flag, so the sequencer, the caches and the commits in flight treat it like any other change of reads, with no case of their own.
The stand-in has version 0, as after a dropped fetch. We first meant to keep the oldest version. But a later take-back of a part's fetch would then find nothing to undo, and a stale read that the fetch had replaced would stay replaced.

Replicas find such sessions by a pass over their own, and post the event. Several may, so it changes nothing the second time.

## Two rounds
A fork can copy the text from a session that has yet to be redacted into a partition that is done. So every partition has a first round, and each replica has a second once it has heard that of all.
The first takes every question about the shard. A rejection, or its offer, may have made the session ask the old line of the new version. The second begins no sooner than 6 s after the purge, to outlast [the reads that were under way](bugs/held-fetch-outlives-purge.md), and takes them all once more.
It is then repeated only for those about purged versions, or it would never end on a shard that is in use again.
A node wipes its files after that, and its log once the cut has passed all partitions' second rounds.

## Outcomes and the record
No verdict depends on these, so each replica rewrites its own.

| option | result |
|---|---|
| Let the outcome expire early | Kept only for an attachment, which is a blob. A key would get 410 within its retention, and its agent is told to start afresh. |
| **Keep the verdict, and name the shard in place of the part** | Chosen. A take's line becomes `[purged]`, a fact that is stale for good. So a replay is still recorded as a read. |
| Drop each read set that has such a question | Not built. `outdated` would lose just the documents that rest on the secret. |
| **Overwrite the question with stars** | Chosen. A delta cannot be changed in part, so one that has the text, or whose baseline had, becomes unreadable, like one whose baseline has expired. |

## What went wrong on the way
- The property test found that a forgiven read, once made whole, could be hidden by another read of the whole from the same position. It now has position 0.
- The simulation stopped a node with "a part of a session is missing" (seed 116). The pass had rewritten a session without caching it, and the pruning's own pass then saved what it had read before.
- On real nodes, a rejection in the second between the purge and the redaction told its agent to read the line again, which put it back for good. Answers are now redacted while a node knows that to be under way.
- Three of 70 random histories had the text in a bundle after the wipe. A gateway had judged a commit by its cached session, and a relay stores a judgement before the sequencer checks it. The simulation found the same in an attachment (seed 7001568). Gateways now drop the sessions that have any question or merged text.

## What it costs
- Each purge has every replica go twice through its sessions, and once through its outcomes and read sets. Long sessions are written whole, and the record's keys are now compacted too. This was not measured on a large cluster.
- Three quiet nodes were clean 36 s after the purge of a taken line, in one run. The cut of the log takes nearly all of that, as before.
- A session that quoted the shard has one more rejection. So may one that reads parts of a new shard with that name, once for each round of each replica.
- A wipe waits while any partition has no replica up.

## What is left
- A search's query, and a question that an agent asks anew after the redaction, are the agent's own text and belong to no purged version. They stay like any read.
- A fork that was judged before its source's redaction, and is placed after its own partition's second round, brings the text back. It would have to be in flight for 6 s.
- The waste report keeps questions in memory.

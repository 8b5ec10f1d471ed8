# The independent check, with search, the record and S3

The [black-box check](faults.md#the-independent-check-with-groups) records every request while real nodes are killed, paused, cut off and given old or empty disks. It then rebuilds the history from what clients sent, and holds each answer against it.
It knew nothing of the new operations. Someone who had not written them added them, from the docs alone. The code was read only to trace flags.

## What was added

| promise | how it is checked |
|---|---|
| A search is true and linearizable. | Each page is computed again from the history, at its position. |
| At an accept, a search has the same answer. | By a model of each session. Agents also claim jobs on the word of a search alone, and no job may have two claims. |
| The feed has every accepted commit once, in order. | Each page must be exactly the commits between its `since` and its `next`, and must reach all that was answered. Followers take each page from any node. |
| Searches, the feed and S3's listings count like a HEAD. | Sessions read in those ways, sleep through a fault, and commit at another node. |
| A commit's recorded read set is the one that judged it. | It is compared with the model's, in both directions. |
| Patches, inserts, copies, moves and compressed bodies store the right bytes. | Every later read is compared. Sums in JSON must hold, and moved shards must be neither lost nor doubled. |
| S3 is the same session as HTTP and MCP. | A quarter of the sessions mix it in, with a signer that never retries by itself. |

44 new ways to doctor a clean record cover each new check. Of 82 that were tried on one record, old ones included, all were noticed. Two had at first been aimed at lines that proved nothing, and were aimed anew.

## Results

These are single runs, each alone on ten cores of a busy host, with builds from `80866ccb` to `69864e36`.

| nodes, groups | faults | requests | outcome |
|---|---|---|---|
| 3 or 5, none | 44, with power cuts, pruning, a short record and a restore | 1,454,000 | no wrong answer; [one needless rejection](bugs/unread-target-in-a-slow-moment.md) that the docs do not allow |
| 6 or 7, none | 22 | 791,000 | clean |
| 6 or 9, one or two | 31, aimed at relays and holders | 1,020,000 | no wrong answer; two such rejections |
| 42, two | 7 | 145,000 | no wrong answer; 52 answers took 4.25 to 4.5 s as all restarted, on full cores |

| with one node down | longest gap in accepts, s | worst p99 of reads, ms | of commits | slowest answer, s |
|---|---|---|---|---|
| promised | 0.7 | 100 | 250 | 4 |
| 3 nodes, two runs | 0.31, 0.33 | 19, 25 | 18, 24 | 3.89 |
| 6 nodes | 0.35, 0.36 | 42, 61 | 46, 64 | 3.93 |
| 6 nodes with a group | 0.32, 0.35 | 29, 43 | 37, 52 | 3.93 |

The first timed run had two clusters on those ten cores, and failed: p99s reached 370 and 400 ms, and answers 4.4 s. We had not measured that one cluster with its clients takes six cores.

Two bugs were fixed before those runs: [an S3 listing that mixed two moments](bugs/s3-listing-of-two-moments.md), and [queries of the record that kept slow nodes slow](bugs/record-queries-swamp-slow-nodes.md).
We nearly passed the second off as starved cores. A dump of one node's goroutines said otherwise.

## Flags that were left

All three were the check's fault.

| flag | cause |
|---|---|
| The repeat of a killed restore was refused. | The cluster had opened, and the docs promise that refusal. The check now asks `/readyz` first, and wants a refusal exactly if it was open. |
| A read outlived a reset. | The reset waited 411 ms at a node that was cut off, so its span may begin 14 ms early. The read was answered 49 µs before it. That is a documented case, which the check matched only for fetches. This read was a change in a rejection. |
| 38 reads under overload had a version that no commit had made. | All were of one version. Its content is exactly what one commit would make, which got 503 just as the clients gave up. The check now repeats such commits before it judges. |

## Our wrong assumptions

| the check flagged | but |
|---|---|
| An accept after another session had undone the searcher's own blind append. | The search has its first answer again, which is what is promised. |
| An accept after a ranged GetObject got 404. | That answer leaves nothing out, so it is a fetch. |
| An insert at line 0 that created its shard. | An append does so too. |
| An input shown as changed before its commit. | A parallel commit of the session had written it. |
| A recorded read set with versions that the session's own earlier commits had replaced. | The commit waited through a restart of all nodes, so its span took in those commits. The record has the oldest read in the span. |
| Stale searches with version 0. | Their answers were lost or held up by the network, and so taken back. |
| A second rejection after a commit had waited at a cut-off node. | Reads in that commit's span do not count as checked. |
| `not_read` for a fork of a session that had been reset. | It had no reads, and had been forgotten. |
| A rejection that left out a stale read. | Two copies of a commit had raced, and the model took the other one's receipt. |

The docs were silent on the first four, and now have them. The records were judged again after these changes, and not made again. A second reader went through the first three, which allow an accept. None lets in a plan that rests on something stale.
The second is an exception to the rule that a ranged read counts like a HEAD. Nobody else has checked the others.
Runs on starved cores had late answers and five more needless rejections. Those fit stalls of their nodes, which we did not prove.

Not checked: continuous backups, undo, rolling upgrades, `--valid`, parts, takes, zones, quotas, TLS, presigned URLs, and rule 12 for patches and inserts.

## On the released build

The whole check ran on the code of `36f03184`, with several scenarios at once. It found no wrong accept and no loss in 2.2 million requests under 62 faults, and caught all 81 doctored records. **It did not pass.**

| flag | what is known |
|---|---|
| One `stale_read` named a listing that only its own session had changed. | The commit waited through a restart of all nodes, and the session had been reset 150 ms before they were killed. That fits a span of doubt which reaches back past the reset. The next attempt was accepted. |
| With groups on six nodes, 40 answers came after 4 s. The one that was looked at took 4.28 s. | That one came while one holder was paused and another had been emptied, with a tenth of the cores idle. No cause was found. |
| Two scenarios of the new operations were cut off by the check's limit on time. | Run alone, they had no wrong accept and no loss in 460,000 requests. One had a rejection like the first, again with a reset just before all nodes were killed. |

With one node down, accepts stopped for at most 0.34 s, and the worst p99 was 82 ms for reads and 87 ms for commits.

## On version 8

Models that had written none of the fixes extended the check, and added forgeries for the feed, searches and parts. At `338a78ff` it had 21 records, with 7.3 million requests. No acknowledged commit was lost, and all 103 forgeries were caught.
It found [a cut upload](bugs/slow-node-passes-rest-of-stream.md), [a stale retry](bugs/removed-node-forgets-first-copy.md) and three wrong rejections.

Its workloads aim at the open bugs, and it excused these wrong accepts for them. A run with no fault had only the first.

| bug | wrong accepts | of those, with all nodes up |
|---|---|---|
| [kb12](bugs/kb12-late-parallel-create.md) | 1,614 | 536 |
| [rest-of-stream-passes](bugs/rest-of-stream-passes.md) | 283 | 4 |
| [kb7](bugs/kb7-retry-after-503.md) | 189 | 4 |
| [kb8](bugs/kb8-first-byte-window.md), with some of the client's own delay | 89 | 25 |
| [kb11](bugs/kb11-lost-cancellation.md) | 38 | 1 |
| [kb9](bugs/kb9-lost-answer.md) | 5 | 0 |
| [commit-delayed-in-network](bugs/commit-delayed-in-network.md) | 1 | 0 |

129 answers took over 4.25 s, 124 of them while two clusters shared five cores. Three things were seen once, and not traced: a gap of 1.39 s in accepts and a fetch that helped a commit though its answer was 166 ms late, both under that load, and a whole PUT that got the 400 for the rest of a stream.

These ran again at `6ca79162`. **The first two did not pass.**

| check | result |
|---|---|
| 1.06 million requests under 27 faults | No loss, no wrong accept but for those bugs, and no missed time. Three rejections named a version that their shard never had, which fits [replay-names-no-version](bugs/replay-names-no-version.md). One forgery of 103 passed, a needless 409 |
| A rolling upgrade from `d6ae0848`, back, up again and `finalize`, twice, with 544,000 requests | No loss and no wrong accept. Of 45 flags, 41 were matched by rule to what version 8 documents. Three were rejections after [a reset that waited through a cut](bugs/reset-in-any-slow-moment.md). One needless rejection, while a node restarted, was not traced |
| Directories and backups of all four releases, and 20 restores of a continuous backup across the upgrade | 20,233 checks, and no flag |

Another model read the code against the sources of Pebble and the S3 client, and against raft's contract as it remembered that. It found no mismatch with raft or Pebble. It did not check the swap of two voters in one entry, which lies outside raft's rule.

## On version 9

A model that had written none of version 9 listed the promises from the manual, and ran [the tightened check](checks-that-fail.md#the-independent-check-of-clients-records) on six cores of its own.
It fixed these limits before the first run.

| promise | limit |
|---|---|
| The five promises and the twelve rules, as the check models them | No violation. |
| Every answer comes within 4 s. | 4.0 s, at any node that is not paused and whose answers the network delivers. The check itself allows 4.25 s. |
| Accepts stop for at most 0.7 s when the leader is lost. | 0.7 s on each other node, when one is killed, paused or cut off. The check itself allows 0.9 s. |
| With a server down, agents on the others keep their p99. | 100 ms for reads and 250 ms for commits, from each such fault until it is lifted. Requests that pause or wait on purpose are left out. |
| A stale accept that the check only counts is a listed limit. | Each must meet the conditions of a row in `docs/guarantees.md` or `docs/known-issues.md`. |

Three nodes served a mix of all kinds of agents, with tokens, by HTTP, MCP and S3. One run killed, paused, cut off, emptied and restarted them. The other upgraded them from `7a78ec15` under such faults, took one back, upgraded all and finalized.
Each ran once, on the commit "Restore the conditions that the manual's rewrite dropped", while other work loaded the machine and its disk. **Neither met every limit.**

| | faults | upgrade |
|---|---|---|
| requests | 424,785 | 405,384 |
| losses, and violations of the five promises | 0 | 0 |
| other flags | 0 | **2** |
| slowest answer, s | 3.88 | 3.92 |
| longest gap in accepts when the leader was lost, s | 0.32 | 0.31 |
| worst p99 of reads and commits with the leader killed, ms | 31, 50 | 30, 43 |
| the same, cut off or paused | **264, 387** | **226, 277** |
| those again, without the fault's first 0.7 s | **229, 286** | 29, 47 |

All 48 forgeries of the first run's record were caught. Five more need faults that it lacks.
The limit on the p99 counted the failover, which takes 0.3 s of a fault of 5 to 7 s. A record of `7a78ec15` misses it too, with 310 and 317 ms. We saw that only after the first run had begun, so the limit stayed, and the last row was added.
That row's miss is one pause, in whose fourth and fifth seconds both other nodes gave no answers for up to 0.2 s at a time. Their logs put the time in the trip through the disks. That fits the shared disk, or an unpinned process on those cores, but neither was proved.

### The two flags

| flag | cause | what was done |
|---|---|---|
| A PUT of 100 kB got `unread_target`, for a shard that it had just fetched. | Its node had started 40 ms after that fetch. [Version 9 rejects that](forgetting.md), since the body may be the rest of a stream. | The check learned that rule alone: one PUT of over 64 KiB, decided by a node of version 9 that had restarted, and had served no read before the fetch. A second model read that change. |
| A whole PUT of 18 kB got the 400 for the rest of a stream, 0.1 s after a cut had healed. | Most likely this: copies of two larger PUTs, both accepted elsewhere, still waited at the node that had been cut off. Its news of them can come before it answers roll calls again. | A script drew that 400 in 15 of 72 sessions on `7a78ec15`, and in 12 of 72 on version 9. So it is not new, and may be the untraced one of version 8. The design's page now has it. The check still flags it. |

That script's first run had 0 of 12 against 12 of 12, which looked like a regression. But all twelve sessions shared one race.

### The excuses

The faults' victims and times are drawn at random, so small differences mean nothing. The earlier upgrade was to a build from early in version 9.

| the check only counts | faults: `7a78ec15` | version 9 | upgrade: earlier | version 9 |
|---|---|---|---|---|
| a late parallel create in scope `commit` | 76 | 97 | 114 | 109 |
| a stale retry after a failed first copy | 12 | 9 | 31 | 48 |
| *of those, a copy that was written to a connection* | 6 | 3 | 0 | 7 |
| a retried PUT over its sibling | 2 | 5 | 17 | 22 |
| *of those, a first copy that was written* | 1 | 0 | 0 | 0 |
| an accept after a failed cancellation | 0 | 0 | 12 | 15 |
| *of those, a notice that was written* | 0 | 0 | 0 | 0 |
| a rejection for a replaced read | 21 | 21 | 36 | 31 |
| a rejection after a failed fetch, or a lost report of one | 42 | 43 | 5 | 19 |
| another needless rejection of a planning agent near a fault | 9 | 11 | 4 | 8 |

**The counts did not fall.** Every stale accept but the late creates was sorted by its history. Most had a refused connection in place of a first copy or a notice, so no node could have known.

| history, on version 9 | cases | is it listed? |
|---|---|---|
| Another commit had been rejected for that read, and the first copy went to a node that was then killed or cut off. | 4 | Yes, as [kb7](bugs/kb7-retry-after-503.md). |
| The first copy's connection was refused. | 47 | Only in general: a fetch can replace a read that the plan rests on. The limits now name it. In 37 no commit had been rejected, and the node was stopping, which is the next row's bug. |
| The first copy went to an idle connection that a draining node had closed. No commit had been rejected. | 6 | It was not. It is now [an open bug](bugs/draining-node-counts-as-witness.md). |
| A PUT's connection was refused, and it first arrived after its sibling's accept. | 27 | Yes. Rule 12 says that it is not parallel. |
| A cancellation's connection was refused. | 15 | [kb11](bugs/kb11-lost-cancellation.md) named only nodes that are slow or away, and 14 of these came in a rolling restart. It now says so. |

No stale retry passed whose first copy a node had read, unless another commit had been rejected for that read.

### With the marks

Both runs were repeated, once each, on a build in which marks spare most commits the roll call. A probe on the same disk saw no sync of over 40 ms.
There was no loss and no wrong accept of a new kind, in 423,165 and 384,798 requests. The slowest answer took 3.91 s, and the longest gap in accepts 0.34 s.
The worst p99s were 306 and 325 ms with the failover, which misses the limit again, and 32 and 56 ms after it. Each run had one flag.

| flag | cause | what was done |
|---|---|---|
| A read outlived a reset, and rejected a commit. | The reset came 4 ms after the read, and waited 0.6 s at a leader that was paused and replaced. That fits [reset-in-any-slow-moment](bugs/reset-in-any-slow-moment.md), though it came in one packet. | Nothing. The check allows that only after a wait of 1 s, and still flags it. |
| A commit was accepted, though a shard that an `unread_target` had named was gone. All nodes still ran `7a78ec15`. | The refused commit swapped two shards, so that shard was also a copy's source. By hand, both builds give the same answer whether or not a source exists. So it told nothing, and the check was wrong. | The check now takes no read from the naming of a source, and the design's page says so. |

### Once more, still with the marks

Both ran once more, on the commit "Reuse in the simulation only a key that has an outcome". The check flagged nothing, in 430,461 and 394,442 requests. The slowest answer took 3.98 s, and the longest gap in accepts 0.36 s.
**The p99 missed its limit again** with the leader cut off or paused, at 312 ms for reads and 307 ms for commits. After each fault's first 0.7 s it was at most 38 and 83 ms.

| the check only counts | faults: `7a78ec15` | now | upgrade: earlier | now |
|---|---|---|---|---|
| a late parallel create in scope `commit` | 76 | 80 | 114 | 111 |
| a stale retry after a failed first copy | 12 | 6 | 31 | 27 |
| a retried PUT over its sibling | 2 | 4 | 17 | 12 |
| an accept after a failed cancellation | 0 | 1 | 12 | 8 |
| a rejection for a replaced read | 21 | 26 | 36 | 41 |
| a rejection after a failed fetch, or a lost report of one | 42 | 70 | 5 | 12 |
| another needless rejection of a planning agent near a fault | 9 | 6 | 4 | 7 |

Three runs of version 9 differ as much from each other, so no count is shown to have fallen. Each stale accept was of a kind in the table above. Thirty came while a node drained, which is [the open bug](bugs/draining-node-counts-as-witness.md).
This load says little about marks. Its agents mostly think for too short a time, and in the first 12 s only 5% of the roll calls asked fewer than all nodes.

[The marks](marks.md) were taken out after those runs.

### Without the marks

Both ran once on the commit "Load the swarm's workload before asking whether it can be checked", with 468,493 and 392,593 requests. There was no loss, and no wrong accept outside the kinds above.
The slowest answer took 3.94 s, and the longest gap in accepts 0.38 s. **The p99 missed its limit again** with the leader cut off or paused, at 249 ms for reads and 299 ms for commits. After each fault's first 0.7 s it was at most 24 and 50 ms.

The first run has one flag, for a needless rejection. A session was told by `unread_target` that a shard exists, and was forked. The shard was then deleted, and both sessions were rejected for it, as rule 1 says.
The check flagged only the fork, so it seems not to carry such a read through one. It was not changed.

## With the marks again, and the work on speed

Since those runs the [marks](marks.md) have come back, and rounds, commits, the log's files, blobs and admission have been rebuilt. The promises and the twelve rules have not changed, so the limits are [those above](#on-version-9).
A model that had written none of it ran the same checker, unchanged, on the commit "Name no shard that was fetched in time beside a fetch in flight".
Each scenario ran once, on eight cores of its own, while tests filled the other cores. A probe on the same disk saw one sync of over 40 ms.

**There was no loss, and no wrong accept of a new kind, in 2.98 million requests. Not every limit was met.**
The p99s are the worst with one node killed, cut off or paused. The second pair leaves out each fault's first 0.7 s.

| scenario | agents, and mean think time in ms | requests | flags | slowest answer, s | longest gap in accepts, s | p99 of reads and commits, ms | after the failover | roll calls that asked nobody, and fewer than all |
|---|---|---|---|---|---|---|---|---|
| faults | 16, 12 | 398,587 | **1 commit** | 3.85 | 0.32 | **273, 294** | 24, 35 | 2%, 11% |
| upgrade | 16, 12 | 368,579 | 0 | 3.92 | 0.33 | **267, 303** | 36, 67 | 1%, 5% |
| faults | 96, 200 | 436,385 | 0 | 3.88 | 0.32 | **299, 522** | 31, 70 | 5%, 18% |
| upgrade | 96, 200 | 364,695 | 0 | 3.89 | 0.34 | **291, 536** | 37, 75 | 1%, 8% |
| six nodes with groups | 96, 200 | 511,469 | 0 | **4.005** | 0.37 | **327, 365** | 53, 94 | 5%, 17% |
| power cuts | 96, 200 | 194,268 | 0 | 3.99 | 0.35 | **311, 363** | 38, 78 | 4%, 29% |
| four nodes, pruning | 96, 200 | 275,922 | 0 | 3.85 | 0.34 | **290, 345** | 43, 79 | 5%, 19% |
| nodes that come and go | 400, 300 | 427,887 | 0 | 3.84 | 0.06 | **1,412, 3,655** | **1,448, 3,656** | 3%, 14% |

`readgate_roll_calls_total` shows that at least 14,500 commits asked nobody. That is a small share, even with long think times. The check's probes do not think, many sessions use MCP or diffs, and a node is away for much of each run.
So these runs test the skipping less than their size suggests.

### What was traced

| seen | cause |
|---|---|
| A commit got `unread_target` for two shards that it had just fetched. | It was sent to all three nodes at once, 83 ms after a cut had healed, and the node that had been cut off took 197 ms over its copy. That is the pattern of [an open bug](bugs/unread-target-in-a-slow-moment.md#what-is-left), though a record does not show the span. The next commit passed. The check still flags it. |
| In one more run, on a build of a few commits before, a PUT of 110 kB got `unread_target`. Its node had restarted, and had served reads for 130 ms before the fetch. | A node places its start in the order only when a map names its process. A script restarted a node five times, and fetches from up to 146 to 166 ms after its first read permitted no large PUT there. The build without marks gave 140 to 166 ms. So it is not new, but the design's pages say only "before its node started". The check still flags it. |
| One 503 came after 4.005 s. | Its node was cut off while another had been emptied, on six nodes with groups. [The open bug](bugs/answer-takes-over-4s.md) names that setting. No cause was found. |
| The p99 missed its limit in every run. | In seven it is the failover from a leader that is cut off or paused, as before. With long think times the build without marks had 312 and 560 ms. |
| With 400 agents it also missed after the failover. | The slow requests were mostly rejections and fetches of a few hot shards, which fits waiting for [turns](../docs/conflicts.md#hot-shards). The build without marks had 1,324 and 3,631 ms. |
| One forgery of 48 passed: a replay with another position. | It had hit a commit whose first answer was lost, so the record had no other outcome to contradict. It was not aimed anew. |

### The excuses

The last pair of columns is the scenario of faults with long think times, which was also run once on the build without marks.

| the check only counts | faults: last record | now | upgrade: last record | now | thinking: without marks | now |
|---|---|---|---|---|---|---|
| a late parallel create in scope `commit` | 98 | 78 | 134 | 94 | 70 | 74 |
| a stale retry after a failed first copy | 9 | 13 | 39 | 43 | 12 | 12 |
| a retried PUT over its sibling | 5 | 5 | 13 | 27 | 4 | 6 |
| an accept after a failed cancellation | 1 | 6 | 10 | 8 | 1 | 2 |
| an accept on an answer that the network delayed | 0 | 1 | 0 | 0 | 1 | 0 |
| a rejection for a replaced read | 29 | 29 | 54 | 64 | 99 | 82 |
| a rejection after a failed fetch, or a lost report of one | 75 | 58 | 16 | 17 | 104 | 53 |
| a rejection after a reset or a commit whose arrival was in doubt | 4 | 0 | 0 | 2 | 4 | 0 |
| another needless rejection of a planning agent near a fault | 8 | 6 | 4 | 3 | 32 | 21 |

**The counts did not fall as a whole.** Some rose and some fell, and single runs with random victims cannot tell that from chance.
The last row's excuse asks for no cause, and its cases were not read. It covered 65 rejections under power cuts. With nodes that come and go it covered 49, against 23 without marks.

Every stale accept of the eight runs but the late creates was sorted by its history.

| history | is it listed? |
|---|---|
| A retry or a cancelled read passed after another commit had been rejected for that read. Its node was away. | Yes, as [kb7](bugs/kb7-retry-after-503.md) and [kb11](bugs/kb11-lost-cancellation.md). |
| The same with no such rejection, 73 times. | All were sent to a node of `7a78ec15` that was being stopped for its upgrade. That is [fixed in version 9](bugs/draining-node-counts-as-witness.md), and no node of version 9 showed it. |
| A PUT's connection was refused, and it first arrived after its sibling's accept. | Yes, by rule 12. |
| Twice a PUT's first copy was written to a node that died before it answered, and the retry overwrote a sibling. | Yes, as kb7. |
| A commit left while a fetch's answer was held up in the network. | Yes, as [kb8](bugs/kb8-first-byte-window.md). |

Not checked: TLS, a slow disk, overload, backups and more than six nodes.

## With the canvass, witnesses, early elections and purges

Since then a leader asks the nodes for a commit [in one round](canvass.md), a busy node [announces to a witness](waits.md), and a punctual leader is [replaced after 120 ms](elections.md#a-silent-leader-from-300-ms-to-120).
A model that had written none of it ran the same checker, unchanged, with [the same limits](#on-version-9). It added faults for the witnesses, and two promises that the manual now makes.

| new promise | limit, fixed before the first run |
|---|---|
| [A purge](../docs/backup.md#erasing-a-secret) erases all of a shard's versions. | Once it has succeeded, no node gives one out. No node's files hold one 180 s after all are up. Nothing else is lost. |
| [`--behind-http-proxy=LIST`](../docs/installing.md#behind-an-http-proxy) excepts only those that it names. | At every node, a request with a proxy's header is served if its holder is named, and else gets 400. |

Build A is the commit "Let replicas save their arrears before those are copied again". Build B is "Record that a whole group's loss keeps arrears from being copied", ten commits later.
Each scenario ran once, on eight cores of its own, while tests filled the other cores. A probe on the same disk saw no sync of over 83 ms.

**There was no loss, and no wrong accept of a new kind, in 4.92 million requests. Every answer came within 4 s. The p99s still miss their limit, and eight commits were flagged for a refusal that the check does not allow.**

| scenario | agents, and mean think time in ms | build | requests | flagged commits | slowest answer, s | longest gap in accepts, s | p99 of reads and commits, ms | after the failover |
|---|---|---|---|---|---|---|---|---|
| faults | 16, 12 | A | 424,096 | 0 | 3.88 | 0.35 | **325, 297** | 32, 39 |
| | | B | 444,737 | 0 | 3.88 | 0.34 | **325, 340** | 20, 23 |
| faults | 96, 200 | A | 440,243 | **5** | 3.98 | 0.36 | **351, 456** | 74, 96 |
| | | B | 413,829 | 0 | 3.94 | 0.47 | **327, 512** | 25, 64 |
| upgrade from `7a78ec15`, back, up and `finalize` | 16, 12 | A | 376,445 | 0 | 3.90 | 0.33 | **218, 265** | 34, 54 |
| | | B | 386,254 | **1** | 3.91 | 0.33 | **268, 263** | 35, 45 |
| the same on six nodes with groups | 96, 200 | B | 417,924 | **1** | 3.89 | 0.39 | **235, 403** | 92, 127 |
| eight nodes | 96, 200 | A | 407,220 | 0 | 3.89 | 0.38 | **350, 356** | **288, 262** |
| | | B | 421,291 | 0 | 3.89 | 0.43 | **367, 407** | 72, 89 |
| power cuts | 96, 200 | B | 188,935 | 0 | 3.89 | 0.33 | **280, 508** | 75, 80 |
| witnesses | 16, 12 | A | 349,776 | 0 | 2.10 | | | |
| | | B | 382,401 | 0 | 2.57 | | | |
| the leader cut off or paused, each time after about 6 s of calm | 16, 12 | A | 268,263 | **1** | 3.97 | 0.20 | **116**, 154 | 27, 51 |

On eight nodes 53% of the roll calls were canvasses. In 24 faults a node's witness was paused, cut off or made deaf to it, and the node was killed within 0.6 s.
On three nodes each sent its witness about 250 messages a second. On eight the nodes were less busy, so those four faults say little.

### Why the early election does not mend the p99s

We expected it to, and most gaps were 0.31 to 0.43 s as before. A follower counts a leader as punctual only once it has heard it for 3 s, and an election on three replicas needs both followers.
The check begins each fault about a second after the last has healed, so one follower has mostly just come back. The rule therefore helps with a first fault, and not with one that follows another.

The table's last row was added to show that, and replaces no other. Its four gaps were 0.12 to 0.20 s, and its commits met their limit. Its reads had 28, 38, 83 and 116 ms.
Letting a follower that has just started count its leader as punctual might close most of the rest. We did not try it. Reads that wait 120 ms for an election can miss 100 ms in any case.

### What was traced

| seen | cause |
|---|---|
| Two whole PUTs got the 400 for the rest of a stream. | Each session had given up an upload of that shard to a paused node, which found it broken on waking. [The design](../docs/design/input.md#writes-that-mean-something-else) refuses one body then. |
| A PUT of 100 kB got `unread_target`. | Its node had been started 0.4 s before the fetch, and was not ready yet. The last record has the same case. |
| A read seemed to outlive a reset, twice. | After one reset, the session repeated an old key whose outcome was `unread_target`, and the answer was lost. [Such a replay is a read](bugs/replayed-refusal-is-no-read.md). Before the other, a GET had timed out at a paused node, which woke just as the reset was made. That fits [KB16](bugs/KB16.md). |
| On six nodes a rejection named two replaced reads. | One was of a diff that got 503, and the other had been fetched at a node that was then cut off. The check allows each, but not both in one rejection. |
| A rejection just after a restart of all nodes named a replaced read. | The newer read of that shard was stale too, so the rejection was due. |
| **With no fault, a session's own append left its HEAD of that shard counting, and its next commit was rejected once.** | **Not found** then; [a cause](#the-head-that-went-on-counting) has been since. The append came 3 ms after the HEAD's answer, at a node whose cut had healed 5 s before. That is what a span which begins too early does. See below. |
| On eight nodes the p99s missed after the failover too. | Once the slow requests were mostly for a few hot shards, which fits waiting for turns. Once all kinds were slow for half a second, when the clients of the node that was cut off timed out together. Neither was proved. |
| The check printed a gap of 0.47 s for a killed leader, and one of 2.89 s beside a deaf witness. | It counts the wait of a commit that began during a fault and ended after it. Neither node went 0.1 s without an accept. |
| One forgery of 48 was reported as missed. | It was caught by four other checks than the one that it expects. |

We tried three ways to draw the rejection with no fault again. A HEAD and an append at another node, with no pause between them, passed 46,000 times.
They passed 37,000 times more when the append's connection had just carried another answer, which we had suspected of passing for a pipeline. Builds from before these changes did the same.
A build that logs each commit whose session changed within its span served 505,000 requests under five cuts, and did not show it. It had one more 400 for the rest of a stream, just as a cut healed.

### Purges and the list of proxies

A script on four nodes of build A purged four shards, each with three versions and an entry in the trash, while six clients wrote. One node was dead for the first purge, another paused for each of the next two, and all were killed right after the last.
A node then came back with a disk from before the purges and the list. Each node that returned was asked at once.

None of 210 reads by `get`, `diff`, `history` and `trash list` showed a purged byte. The files were clean 65 s after all were up, and the old disk after 10 s. All 17,841 acknowledged writes, and a version that had not been purged, were whole.
Nine requests of a named holder with a proxy's header were served, and nine of another got 400. The checker itself knows neither feature, so no record shows that the other holders keep rule 11 beside a named one.

### The excuses

| the check only counts | faults: last record | A | B | upgrade: last record | A | B | thinking: last record | A | B |
|---|---|---|---|---|---|---|---|---|---|
| a late parallel create in scope `commit` | 78 | 62 | 81 | 94 | 102 | 99 | 74 | 70 | 81 |
| a stale retry after a failed first copy | 13 | 3 | 16 | 43 | 27 | 31 | 12 | 6 | 7 |
| a retried PUT over its sibling | 5 | 4 | 6 | 27 | 9 | 16 | 6 | 3 | 7 |
| an accept after a failed cancellation | 6 | 0 | 0 | 8 | 7 | 9 | 2 | 1 | 3 |
| an accept on an answer that the network delayed | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 |
| a rejection for a replaced read | 29 | 20 | 31 | 64 | 57 | 55 | 82 | 79 | 116 |
| a rejection after a failed fetch, or a lost report of one | 58 | 67 | 51 | 17 | 10 | 25 | 53 | 89 | 57 |
| a rejection after a reset or a commit whose arrival was in doubt | 0 | 0 | 0 | 2 | 0 | 3 | 0 | 0 | 0 |
| another needless rejection of a planning agent near a fault | 6 | 2 | 8 | 3 | 6 | 5 | 21 | 10 | 11 |

**The counts are not shown to have fallen.** A and B differ as much from each other as from the last record. No excuse was added.
A script sorted every stale accept but the late creates by its history. They fit the table of histories in [the last record](#with-the-marks-again-and-the-work-on-speed), except for one retried PUT whose sibling the script did not find.
The stale retries and cancelled reads with no rejection before them all came while a node of `7a78ec15` was stopped for its upgrade.

Not checked: TLS, a slow disk, overload, backups, pruning, sessions long enough for packs, and more than eight nodes.

## With TLS, long sessions, merges, the trash, overload and backups

A model that had written none of the product built the check again from its copy for version 8, since the tightened one had not been kept. It made [the same tightenings](checks-that-fail.md#the-independent-check-of-clients-records), and kept [the same limits](#on-version-9).
The excuse for any needless rejection of a planning agent near a fault is gone: each now needs one of the design's cases. It added these promises.

| promise | how it is checked |
|---|---|
| [A merge](../docs/merges.md) stores its change and keeps all others. | Agents PUT a log, a list, sections and numbers by HTTP, MCP and S3. The check makes each merge itself, and compares every later read. |
| A declared shard's read holds as its kind says, and other reads as ever. | By a model of each such session, for accepts and for rejections. |
| [The trash](../docs/backup.md#the-trash) has what each S3 delete removed, and nothing else. | Every node lists it, and each entry's content is compared, also after a restore. |
| Long sessions and their forks keep every read. | Sessions of 40 to 900 reads fork, join and compact, while their shards change so slowly that most rejections name one. |
| A commit's recorded reads are those that judged it. | 500 accepts of such sessions in a run are compared with the model, in both directions. |
| A dropped answer permits no write. | A client resets its connection with the answer unread, within the 1 s or 25 s, and writes at any node. |
| All of it holds under TLS, and for agents that keep to one connection. | One scenario has TLS. In each, a third of the plain agents keep their own connections. |
| An overload costs only time. | 7,000 more agents come to three nodes of one core each, and the leader is killed or stopped at the peak. |
| A continuous backup goes on across an upgrade, and restores any moment. | Each shard of five restores is compared with the history at that position. |

### What it found before the last build

| found | outcome |
|---|---|
| **One of nine nodes stopped serving for good, with no fault of its own.** | [A deadlock](bugs/early-date-deadlocks-a-node.md), which release 8 does not have. It is fixed. |
| With a node down, agents on declared shards lose more attempts. In one run a log's rejected PUTs rose from 10% to 33%. | A read that a fetch has replaced counts once more, and by its version. The manual now says so. It is by far the most used excuse. |
| During an upgrade, every lone delete goes to the trash, an agent's too. | [That is meant](trash.md#during-an-upgrade), and the manual now says so. |
| After a pruning, a fork was rejected for 17 reads that its parent had replaced, though the parent had been spared. | The gateway cannot tell that it was. The design's page now says so. |
| For 50 s a cluster refused a quarter of its reads, after seven stops of its leader. | We blamed a change in admission. But the builds before and after then did equally well side by side, while the host took 20 to 50% of the cores' time. So each run now logs that share. |

No seed had drawn that deadlock, so we looked for others of its kind. A build with an altered `sync.Mutex` printed each pair of places at which a goroutine held one lock and took another.
Before the fix, that deadlock was the only cycle among 123 ordered pairs of locks. On the last build there is none among 163. That covers only the paths which four scenarios took, and no channel.

### The last build

It is the commit "Say how a fork's limit is counted, and ask what 120 servers hold". Each row is one run on eight cores, with its clients.
The tests of the project ran on those cores during the first nine rows, which we saw only from the logged shares. So their times say little, and the last four rows were run afterwards. Both are given.

**There was no loss, and no wrong accept of a new kind, in 4.86 million requests. The p99s still miss their limit, twelve answers took over 4 s, and eight sessions were flagged.**

| scenario | others' share of the cores | requests | flagged sessions | slowest answer, s | longest gap in accepts, s | p99 of reads and commits, ms | after the failover |
|---|---|---|---|---|---|---|---|
| faults | 51% | 448,720 | **3** | **4.11** | 0.41 | **241, 362** | 75, 145 |
| TLS, with 96 agents that think for 200 ms | 33% | 286,034 | 0 | 3.89 | 0.34 | **321, 347** | **103**, 188 |
| overload | 56% | 447,368 | 0 | 3.83 | 0.33 | | |
| upgrade from `7a78ec15`, back, up and `finalize` | 46% | 775,186 | 0 | 3.89 | 0.38 | **296, 358** | **113**, 203 |
| nine nodes | 26% | 365,773 | **1** | 3.85 | 0.45 | **723, 650** | **232, 603** |
| eight nodes with five replicas and a group | 19% | 328,727 | **1** | 3.88 | 0.42 | **397, 419** | **150, 315** |
| five nodes, with many forks | 22% | 441,444 | **1** | 3.83 | 0.38 | **336, 370** | 33, 88 |
| five nodes, whose leader stops or fails after some calm | 12% | 445,601 | 0 | **4.07** | 0.16 | 91, 165 | 87, 157 |
| power cuts | 5% | 153,794 | **2** | 3.12 | 0.32 | **315, 531** | 39, 90 |
| faults | 0 | 469,624 | 0 | 3.90 | 0.32 | **201, 310** | 24, 86 |
| TLS | 7% | 303,281 | 0 | 3.92 | 0.17 | **131, 274** | 73, 78 |
| power cuts | 0 | 147,766 | 0 | 1.06 | 0.31 | **317, 544** | 23, 51 |
| four nodes, pruning | 0 | 244,200 | 0 | 3.92 | 0.30 | **289, 305** | 30, 34 |

In those last four, the leader was cut off or paused seven times. The gap was 0.13 to 0.17 s in four, and 0.31 s or so in three, and those three have the worst p99s. With the leader killed it was 0.04 s, and the p99s at most 34 and 43 ms.
Eight more runs at a third or a quarter of the load, on shared cores, had 1.47 million requests and one flagged session.

The table's runs had 13,700 merged PUTs, 11,800 entries of the trash, 17,300 commits of sessions with 100 reads or more, 6,100 hand-offs of 32 or more, and 25,000 dropped answers.
In the upgrade, nodes were also killed, cut off, paused and emptied, and the backup's follower changed its build three times. The restores were of a moment after the rollback, one with mixed builds, one each side of `finalize`, and the end. All matched.

Each kind of check has a forgery, 88 in all. 87 were caught on records of this build.
**One passed**: the check took a giver's write for its fork's own, so it missed a stale search that had been copied. With that mended it is caught, and the table's records were judged again.

### What was traced

| seen | cause |
|---|---|
| Twelve answers took 4.01 to 4.11 s. | All came from the node that had been cut off, within 0.6 s of the healing. So did seven on an earlier build. [The bug](bugs/answer-takes-over-4s.md) is open. |
| Four sessions on declared shards were rejected three times for replaced reads before one accept. | Two were read. A node was down, and a due rejection lay between the second and the third. So the manual's "two in a row" holds, and the check, which counts for each accept, still flags it. |
| Reads outlived a reset that had waited 0.7 s at a paused leader. | [reset-in-any-slow-moment](bugs/reset-in-any-slow-moment.md). The check allows that only after 1 s. |
| A search's read of a shard did not move on with the session's own append, which had waited through a restart of all nodes. | The read lay in that commit's span. |
| A recorded read set had a version that the session's own write had replaced. | The commit had waited through a power cut of all nodes, so that write lay in its span too. Nobody else had written the shard. |
| `unread_target` came 15 ms after a fetch, at a former leader that had woken 0.7 s before. | It has the pattern of [unread-target-in-a-slow-moment](bugs/unread-target-in-a-slow-moment.md). |
| At the lower load, a fetch replaced nothing. | An S3 listing had timed out at a paused node, which woke just before the rejection. That fits [KB16](bugs/KB16.md). |

### The HEAD that went on counting

The earlier attempts to draw it had sent each commit to one node, but the check sends 15% of its commits to three at once. With nodes that stop for moments, 135 of 3,465 such sessions showed it, and none of 7,178 others.
A copy at another node [dates the commit too early](bugs/unread-target-in-a-slow-moment.md#what-is-left), by as long as the question to that node took. The first record is gone, so we cannot show that its append had copies.
Steady delays of 2 to 100 ms in simulated time did not draw it, and nor did starved cores alone, except twice.

### The excuses

Both columns sum one run each of faults, TLS, pruning, forks, the leader's stops and the upgrade, judged by the same check. The first is the build "Record the runs on twelve servers and the figures of this build", with 2.62 million requests, and the second has 2.68.

| the check only counts | before | now |
|---|---|---|
| a late parallel create in scope `commit` | 591 | 633 |
| a stale retry after a failed first copy | 102 | 93 |
| a retried PUT over its sibling | 55 | 52 |
| an accept after a failed cancellation | 14 | 17 |
| an accept on an answer that the network delayed | 0 | 1 |
| a write after a dropped answer, whose node was hit | not tried | 138 |
| a rejection for a replaced read | 394 | 357 |
| the same on a declared shard | 1,397 | 1,526 |
| a rejection after a failed fetch | 89 | 46 |
| a rejection after a fetch whose node was hit as it answered | 58 | 56 |
| a rejection of a commit that waited 250 ms in a fault | 42 | 36 |
| a rejection after a reset or a commit whose arrival was in doubt | 11 | 7 |
| a rejection for a proof under TLS, or of a large PUT at a new node | 0 | 3 |

**The counts did not fall.** No change had aimed at them. The dropped answer is [kb9](bugs/kb9-lost-answer.md), which earlier checks excused but hardly provoked. The stale accepts were not sorted by their histories this time.

### Changed tests

The same model read each change to an existing test since that earlier build, and three older ones. None is weaker.
The model of a fleet also passes with agents that return after one second, so obeying `Retry-After` hides nothing. The simulation's check of a long read set now also holds when the record has lost its pack. A JWT that fits two sessions of one holder has a test again.

Not checked: dealing, purges, undo, observe mode, a slow disk, and more than ten nodes, so nothing that only clusters of 24 or 48 do.

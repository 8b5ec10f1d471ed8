# Do the loosened tests pass in their earlier forms?

Several tests were changed after they had failed. Each change was undone in a copy of `d6ae0848`, and run there. The verdicts are a model's, and no second reader has checked them.

The simulation ran seeds 101 to 300, and the seeds that had failed. Lost sites are rare, so seeds 1001 to 1200 ran with groups always on, and ended with the loss of a site wherever that is possible.
Seeds 140 and 538 failed as they first had. Seeds 88, 317 and 341 passed: a seed is another run on other source.

| change | the earlier form | verdict |
|---|---|---|
| `7b9a7a7a`: the operator starts a holder that is gone for good | Seed 538 fails. None of the 400 others waited 20 s for a holder. | **It hid a bug**: [a lost node is never replaced while leaders keep changing](bugs/new-leader-forgets-silence.md). Once the site is lost too, only that node can deny having the bundle, so the operator's step is needed until there is another way to say that it is gone. |
| `38d1892f`: consumers rest during the audit of disks | Seed 140 fails, and 26 other audits pass. | **The test was wrong.** With the consumers polling, that seed's log stayed between 170,724 and 171,708 bytes for 77 s, under a budget of 256 KiB, and was cut throughout. The limit of 8 KiB is an idle cluster's. But nothing checked a log that is only polled, so `TestPollingTheRecordDoesNotGrowTheLog` now does. |
| `1517a64c`: a node that has diverged after a give-up is wiped and excused | No seed failed, in 8 give-ups. | **Not shown either way.** The manual has that step. Eight are too few to say that the excuse hides nothing, and it is not limited to nodes that had saved a lost entry. |
| `c5d7725c`: a give-up that is refused as uneven ends the run | Seeds 300, 1010, 1011 and 1152 fail. | **It hides an outage for good**, and a common one: 4 of the 12 lost sites that needed a give-up were left with only a restore. The manual says so. See below. |
| `739144a2`: a second of log may take 1 s to fetch, and not 0.5 s | It fails every time, with 555 ms of simulated time. | **The product is sound**, and the limit mixed two things. Backlogs of 0.5, 1, 2 and 4 s take 429, 555, 883 and 1,489 ms: about 0.27 s of round trips, and then 0.3 s for each second. The node gains on the log at over three times its rate. The present limit would miss a fall to 1.4 times. |
| `e1fe51ef`: no bound on the longest task where agents hang up | It passes in all 26 runs, with about 153 s against 250 s. | **The waiver is not needed**, and is gone. The same commit's other change, from calls for each task to calls in all, passes in its earlier form too (20 of 20). The two do not imply each other, and it was left. |

## Uneven stops

Two of the four seeds were traced. In both, all nodes that were blocked had stopped at one position.

- In seed 1010 the only copy of one partition was on a node that also had a replica one position further.
- In seed 1152 every replica of one partition was past the stop, though two of their three nodes were blocked. That fits their having copied it from the third, as a blocked replica does by itself. If so, that step destroys the replicas that a give-up needs.

A node now drops only the replicas that are past the loss. Left to try: keep a blocked replica's checkpoint until every partition is past the bundle.

## How often the checker needs its excuses

Each history of the 395 seeds that passed, with 1.8 million requests, was checked again with one excuse off.

| excuse | seeds that then fail |
|---|---|
| version 0 after a fetch that took 500 ms or more (`e7e676eb`) | 1, with one rejection |
| version 0 after a fetch that its client dropped (`e7e676eb`) | 0 |
| a retry's span begins with its first copy; a fetch that is no help may still end a read (`d27016da`) | 0; 0 |
| a rejection need not name a read that may have been forgotten, at all | 0 |
| a forgotten session's own create (`83f9bc38`, `7b433b73`) | 0 |
| 410 after a reset, if the refused commit's shard exists (`f6008cc9`) or after a later vouch (`aad124e9`) | 0; 0 |

So none hides a common fault in the simulation. Rare ones would take thousands of seeds. Histories from real processes, which have no witness of the packets, may need these more, and were not counted.

## Again, after the fixes

Another model ran the earlier forms on `27f78995` and later builds. No second reader has checked these verdicts either.
Seeds 1 to 640 ran with consumers that never rest, and failed if a holder that was gone had to be started. From 321 on, every burst of the searchers also opened a session for each write, and bundles' copies were counted without rests.

| change | the earlier form | verdict |
|---|---|---|
| `7b9a7a7a`: a holder is started | No seed needed it, in 95 lost sites. | It stays, as the manual's step. |
| `38d1892f`: consumers rest | Seeds 343 and 561 fail, and 90 audits pass. Their logs had 171,831 and 171,708 bytes. | **The test was wrong**, as above: that is the level at which seed 140's log stayed. These two were not traced. |
| `1517a64c`: a diverged node is wiped | No seed needed it, in 7 give-ups. | **Not shown either way** then. The excuse has [since gone](#six-loose-checks). |
| `c5d7725c`: an uneven stop ends the run | One seed ended so. | It hides [a bug that is open](bugs/uneven-stops-refuse-give-up.md). |
| `739144a2`: the catch-up | It fails with 555 ms, as before. | The limit is now 800 ms: the first 500, and the three round trips that it had overlooked. |
| `e1fe51ef`: the longest task | It is back, and passes. | Restored. |
| Seed 286, with two current versions | Its test passes. | It was a bug, and nothing was loosened. |
| `0be96e76`: 12 million wake-ups, for 90 s of CPU | Not run, since it depends on the machine. Of 318 seeds, 281 made under 2 million, and the costliest under 8. | The limit cannot go much lower. The costly seeds were not traced. |
| `f21ce752`: the searchers' load; `5c75a835`: counting copies | No seed of 320 failed by either. | Nothing hidden. Eight times the searchers was not run. |
| `e5d11504`: 11 bytes a read, for 5 | It fails with 9.4, of which 5.0 are the read set in the record of commits. | The old limit is older than that record. The other 4.4 are still held to it. |
| `0aa47b7a`: a call for 5 shards, for 10 | It passes 3 of 3, with 1,500 shards. | Nothing hidden. It was left, since it takes 20 s on a busy machine. |
| `bd691f72`: a script gained a rejection | It fails: the older read still counts. | The old form asks that a read be replaced which was answered after the only decision. The new one is on the side that rejects. |
| `6ad3a0e6`: shorter random tests | They pass at their old lengths. | Nothing hidden. |
| `559eda62`: two nodes are rolled back | All four pass, 3 of 3. | Restored. The rolling start that it also dropped was not run. |

**Not run:** the simulation in 1 GiB (`c40640e8`); a late answer's exact round (`cf696bf3`); the two excuses for a 410 after a reset, on these builds; the excuses that were added and later removed; 10,000 seeds on one build;
a review of the independent check's model; and attacks on the order of eviction, on checkpoints by bytes and on the relay's window. Nothing was added for what the simulation does not cover.

### The checker's excuses, again

The histories of seeds 100 to 299, with 879,587 requests, were checked with one excuse off at a time. Some excuses rest on others, so the rows overlap.

| excuse | seeds that then fail | findings |
|---|---|---|
| a run with faults is not checked strictly | 111 | 332 rejections |
| the span of doubt | 48 | 96 rejections, and 4 versions out of order |
| `mayBePartial`; `mayBeUnproved`, which rests on it | 35; 34 | 57; 54 rejections |
| `mayHaveTold` | 33 | 46 rejections, and 1 version out of order |
| `mayBeRetaken`: a take ends the read of an empty folder | 17 | **27 accepts**, and 34 rejections |
| `asksAgain`, as narrowed: a write's answer ends a refusal's read | 8 | **8 accepts** |
| `dateByFirstCopies` | 6 | 8 rejections |
| `straddlesReset`; `Evicts` | 2; 2 | 3; 3 rejections |
| `mayBeDisowned`; `Prunes` | 1; 1 | 2; 2 rejections |
| `mayPredate`, `mayOverlook`, `mayCarryOver`, `mayHoldUnseenCopy`, `mayBeForgotten`, `mayBeTakenBack`, `refusesAgain`, `checkFirstRecord`, `Forgets` | 0 | |

The two that excuse accepts are rules of the manual. Their cases were counted, and not read.

### Tests that the fixes had loosened

| change | what it had lost | now |
|---|---|---|
| `bbe09f43`, the fault test of a vouch | Its agents stopped before the vouch, and nothing was read back. | They run through the vouch and the late node's return, retry their keys, and read all back. Each floor in their history is replaced by the version beneath it, so the checker sees all of it. With disks that were 300 positions old, it found 376 missing commits. |
| `bbe09f43`, the nodes' scripts | A script took any version that it had not seen for the floor. | In every script, a fetch fails if its version is lower than one that was fetched or written before. Two tests demand `session_pruned` before their resets. |
| `8c4c4cf0` | A page of the feed beside a fork left the child no sure read. | It has the read at the furthest position that such pages can have reached. |
| `61605159` | One unanswered stream excused every later 400. | It does so until its node has answered a later stream. |
| `mayPredate`, `asksAgain` | [Both could hide a stale accept.](answers.md#what-the-checker-excused) | Narrowing them led to two wrong accepts: [repeat-outlives-its-memory](bugs/repeat-outlives-its-memory.md) and [lagging-replay-is-no-read](bugs/lagging-replay-is-no-read.md). |

The independent test of the fixes to streams and tools, by a model, judged `internal/verify/sim/world/streams.go` looser since `baffd3a3`. Any answered upload that took 50 ms excused one 400 at each other node. Since `342cf05a` that needs a fault.
A PUT with a length is still excused beside a stream that is live, so the simulation can miss that needless refusal. `TestParallelUploadsOfOneShardAreLeftToRule12` covers it.

### Plants

[A review](strictness.md#the-plants-on-one-build) had left 88 plants unfound or untried. Keeping a seed for each would not last, since any change of the product makes it another run. So a plant can now be put under an ordinary test.

- **All 88 are found**: 53 by the tests that `scripted.go` names, and 35 by seeds. Of those, 34 fell to one of seeds 1 to 10, and `stalled-answer-outlives-accept` to seed 28.
- Twelve needed a new test or assertion. Only the likeliest existing tests had been tried on them.
- `taken-twice` had stopped planting its bug, since a second check stopped the take. It now disables both.
- Fourteen plants that had been dropped are back, each with an existing test that finds it. `late-retry-overtakes-first-copy` was missed by the tests that were tried, and `follower-misses-a-read` no longer fits its statement. Those two stay off the list.

Of the other 78 plants, 44 fell to one of seeds 1 to 12, and 9 to a test.

Of the last 25, 24 are now found by the tests that `scripted.go` names. Four of those needed a new test.
The last was `sleeper-joins-late`. A thousand queries that began to wait around commits missed it, on a network with jitter and on one that reorders. A test that holds one query up at each of its first steps finds it.

A later seed showed what `1517a64c` can hide: [give-up-empties-most-members](bugs/give-up-empties-most-members.md).

## A second reader

These are the verdicts of a second reader, a model, on four changes to existing tests. Each is compared with the form at `d6ae0848`.

| change | verdict |
|---|---|
| `5b885231`, the fault test of a vouch | **Tightened.** Nothing demanded that the agents get any commit accepted after the vouch, and only GETs were held to the floor. Both are now checked, and a run had 850 such accepts. One difference remains: the earlier witnesses get 410 where they got 409 or 200, since a vouch now prunes them. |
| `5b885231`, `TestAReplicaWhoseCommitsWereLostStops` | **It was looser, and is tightened.** Its new script took any version for `v1`. It again demands the one that the old disks had. |
| `5b885231`, the other scripts | The commit only adds demands. A floor in a script is still any new version that is not lower, where `d6ae0848` named the very version. |
| `9fac2d6e` | Stricter than its parent, by reading. `d6ae0848` had no `refusals.go`, so these excuses only limit a check that is new. |
| `6f5f7da3` | Stricter than its parent, by reading, but `d6ae0848` had no such excuse. It covers only the new 400, by its text, beside another stream of that session and shard. It can hide a needless refusal, and no accept. Left. |
| `dc349060` | Stricter: 800 ms for 1 s, and a new test. |

## Property tests

| test | what was run | temporary changes that it finds with its default seeds |
|---|---|---|
| `TestARequestHasOneVerdictAndOneReadSetByEveryProtocol` | 100 seeds in each scope found no bug. It has one node behind a proxy, with no turns, conditions or replays. | An S3 listing records its objects in another session. An MCP read counts like a HEAD. |
| `TestARevertLosesNoTextOfOthers` | 1,200 seeds found [one bug](bugs/revert-erases-copy-moved-on.md) and [another](bugs/revert-erases-short-copied-line.md). With lines of any length, 1,500 found [a third](bugs/revert-erases-copy-moved-back.md). All are fixed. | The session's shards are not linked by text. Outside sources are not linked. |

## Six loose checks

The independent tests of several fixes, by models, judged these too loose. Each change to the checker has a test that fails without it.

| check | what it let pass | now |
|---|---|---|
| `mayHaveRetold` | Any refused edit excused a rejection for any part of its shard that had ever been read. | The part's read must have been able to permit that edit, and the version must be one that the refusal met. |
| `54ea812f` | A later copy with no known span excused an `unread_target` even in an idle session. | It only lowers the date. Just keeping `bounded` would have been looser still, since a bounded span of over 30 s is an excuse too. |
| `readsKeptFor` | Replaced reads could be forgotten after 1 s. | They are held to 5 s while the session is active, has at most 128 reads and retires none. |
| Takes and CRs | No line of a text with a CR was judged. A take that rightly passed over a line with one inside could be flagged. | Both are judged. |
| `fillDisks` | A disk always showed no room, at which a node refuses every commit. | It shows none or 300 MiB. |
| `1517a64c` | Any node that diverged after a give-up was wiped. | The excuse is gone, since [its bug](bugs/give-up-empties-most-members.md) is fixed. Without it 100 lost sites passed, with 15 give-ups. |

A seventh came from [stale-read-keeps-refusal](bugs/stale-read-keeps-refusal.md): the checker let any rejection of a write end a refusal's read, which could hide a stale accept.

The narrowed checker was tried on 269 simulated histories, 106 of them strict, and flagged none that the old one passes.
A first form of `mayHaveRetold` had flagged one, in which a refused edit's part counted for a later edit of its shard. A part's own read counts there too, so the nodes were left as they are, and the manual now says so.
`6b02d8a1` had let a chunked PUT that reached no node excuse a 400. Since `342cf05a` a node must have read it.

One strict history failed with both checkers, with an `unread_target` in scope `commit`. [The check was wrong](bugs/strict-check-allows-no-vague-span.md). Nobody but its author has read the new form.

## The changes since `884f4ed1`

These are the verdicts of a second reader, a model. The changes that are not listed only add demands, or turn an expected failure into an assertion.

| change | verdict |
|---|---|
| `dd5ad7e9`: an unread source tells nothing | Sound. It convicts fewer accepts, since that answer is the same whether the source exists or not, and it excuses fewer rejections. |
| `dd5ad7e9`: a fork surely gets only sure parts | Sound. The old form made a possible read into a sure one of version 0. No form follows a refusal's read into a fork. |
| `2e27456c` | Stricter: an excuse is gone. |
| `342cf05a`, the model of streams | Stricter in three ways. A replay now leaves a doubt standing, which is the fix itself. |
| `11f5330d`: six frames of roll calls, for four | **It was looser, and is tightened.** One more commit asks on purpose, but a sum did not show which. Each commit is now counted. |
| `52ed6635`, `7b48680c`: moves that end without a whole copy | **They were looser, and are tightened.** Any newcomer with a replica could end a move that left a custodian. It must now have all that it can fetch, the other node must be gone, and both ways need version 8. |
| `7b48680c`, the test of a full log | **It was looser, and is tightened.** It again demands a commit once the log is cut. |
| `52ed6635`: the marked test of an early `/readyz` is gone | Its successors demand the order of fetches and an early third copy. The old one asked for what `/readyz` must not say. The plant that it found is found by its new test. |
| `1dccf367`: damaged inodes | The full run is the same. Under `-short`, and so under the race detector, each kind of file gets one of the two errors. |
| `ac80c4cd`: a flood of signatures | Stricter: the old case is asserted, and a harder one is marked. |
| `mayHaveLostItsGround` | Looser, since a take-back now reaches the writes that rest on its fetch. It excuses rejections and no accept. A history does not say when a fetch was dropped, so any earlier dropped one will do. Left. |

`mayBeForgiven` is [a new excuse](bugs/checker-forgets-forgiven-read.md) by this reader. Another model has judged it, and `mayReplace`.

| question | verdict |
|---|---|
| May a rejection name a `read` that is older than the session's own write, and that write as `current`, as in seed 500418? | Yes. Promise 3 is about what a shard is shown to hold. That is `current`, which the checker still holds to it, while `read` only cites an earlier answer. Rule 5 ends the reads that a commit was checked against, and that write was not checked against this one. To name the write as `read` would say that nothing had moved. |
| `mayBeForgiven` | It excuses no accept, and nothing in a strict check. **It was too narrow** for nodes that keep a forgiven read until a rejection names one, and that forgive a refusal's read too. It now follows both. It does not ask that the rejected commit have a key, since a history does not say which reads MCP can cancel. |
| `mayReplace` | Stricter than before, but **still too loose, and tightened.** A write with a `version` ended a refusal's read by a `stale_read` that named only another shard. A 412, a 422 or an `out_of_bounds` of several writes is still taken to tell of all their shards. |

## Two tests that failed on an overloaded machine

Both failed once, at a load of ten times the cores.

| test | cause | change |
|---|---|---|
| `TestARequestHasOneVerdictAndOneReadSetByEveryProtocol` | A commit just after a reset was held to the reads before it, as [a stall](bugs/reset-in-any-slow-moment.md) can cause. The test had assumed that no verdict depends on time. | If the protocols differ and a step took 20 ms, the seed is played anew, three times at most. A difference that a protocol causes shows each time. One that needs a race can now be missed. |
| `TestLogsAndSpansHaveNoMisplacedTokenOrEndlessName` | The second request was logged in place of the first, and the log leaves out those that follow closely. | It waits for the first line. |

## A seed that outran its allowance

Seed 501009 at `7f5cb019` was stopped at 12 million wake-ups, in the last stage of a run with eight nodes. With 40 million allowed, it ended and passed. The limit was left as it is.
A count for each simulated second shows no busy loop. The run lasts 221 s and takes 12.2 million, at most 115,000 in a second.
Its eight nodes and the simulation's own goroutines take a steady 54,000 a second while they idle. That rate was not broken down by goroutine.

## Seed 501252

At `547cd400` it flagged an `unread_target` after the session's own edit. A probe showed that the connection of the edit's fetch had been reset 180 ms after its answer, which took the fetch back, and with it [the edit's right](bugs/own-write-keeps-cancelled-read.md).
With faults the checker already allowed that for the fetch itself.

`2e7f87ce` allowed it for the edit too, and a second reader, a model, found that far too wide. It asked for no sign of a reset, so any edit within a second of a fetch was excused, and so was each edit that built on that one.
A fetch that had failed at any time was enough too, and so was one that began after the edit had arrived. It excused no accept.

The excuse now needs the stand-in by which the simulation records a reset or a loss, of a fetch that began before the write arrived. The seed passes at `547cd400` with this form.
Given that sign, it still follows a chain of edits, because each inherits its grounds. It has no limit of a second, because a fault can hold up a take-back.
Histories of real processes have no stand-ins, so they are checked as before `2e7f87ce`. Five cases of `TestAWriteCanOutrunTheResetOfItsFetchsConnection` fail on the wide form.

## A second reading of the changes since `884f4ed1`

These are the verdicts of the model that made the second independent test of the fixes to sessions.

| change | verdict |
|---|---|
| `mayBeForgiven` | Since `00edece4` it was looser than it need be. It has been [narrowed](bugs/checker-forgets-forgiven-read.md). |
| `c3ca605a`: `mayBeDisowned` | Looser, but justified. |
| `TestLogsAndSpansHaveNoMisplacedTokenOrEndlessName` | As strict as before. |
| `TestARequestHasOneVerdictAndOneReadSetByEveryProtocol` | It can now miss a race. |

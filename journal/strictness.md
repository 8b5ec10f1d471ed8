# A review of the tests that changed with the fixes

Many fixes since `6f358d0` changed a test, the checker or the simulation. A model that had written none of those changes reviewed them, and tightened what was loose.
[A second model](#a-second-review) reviewed its changes to the checker, the simulation and the soak. All runs were on a machine that other work kept very busy.

## The checker's allowance for doubt

It was too loose in three ways.

| it allowed | now |
|---|---|
| Every rejection could rest on reads that had ended a minute before, and on a minute more before whatever had ended them. In the simulation that was twice 5 s and the longest outage. | Each commit and reset has its own span, and a retry has that of its first copy. |
| Any `unread_target` that named every write, if it took 100 ms. Most commits have one write, so that was nearly every slow one. | The session must have read, written or been reset within the span, or the span must be over 30 s. |
| In a strict check, the commit's own replay or another's rejection counted as the session's activity. | They do not. |

The difficulty was to bound a span from outside, since a client sees neither stalls nor elections.

| option | why not |
|---|---|
| Take the span from the faults that are running | In the simulation some fault is nearly always running. A busy machine also stalls and elects with none. |
| Infer stalls from slow requests in the history | Agents leave a stalled node, and the history then looks calm. |
| **A node knows of all that came before a read that it has answered** | Chosen. It holds for stalls and elections alike, and takes nothing on the product's word. |

The simulation names the last read that the same process has answered. The swarm knows only its connections, so it names the last GET but one on the same connection, less a second.
It does so only for nodes that it reaches directly. **Where a history names no read, the minute and the 100 ms remain**: behind a proxy, with `--url`, and on a connection's first requests.
A simulated process that has answered no read has no bound at all.

The checker also became stricter on accepts. A reset or a commit no longer excuses the loss of a read that was answered after it had arrived.

`doubt_test.go` has 39 made-up histories, on both sides of each bound. The new plant `arrival-too-early` dates every commit 2 s early, and each of seeds 1 to 4 found it; all four have faults.

Three false alarms were met on the way.
- The checker's model was convicted when a parallel commit retired a read that the session's own write had moved. The looser rule had hidden that case by accident.
- Two seeds showed that a commit in doubt takes all of its session's commits in the span for parallel ones. So a late answer that the session's own write has overtaken does not reject it, though it does when the arrival is exact.
  Only the session's own writes are overlooked, and never by a commit that replaces the shard. The checker allowed that at `6f358d0`. It was an exception to "doubt rejects", and [has since been fixed](bugs/doubt-overlooks-own-write.md).
- A fault test sends its agents through a proxy, where a connection says nothing of the process behind it. That was found by reading.

After that about 800 runs of the simulation, on three builds, raised no alarm. Nor did 51 runs of the fault tests that kill, pause and restart nodes, lose a disk or put back an older one, or kill nodes behind a proxy.
That is too few to rule out an alarm in one seed of a thousand.

## Plants

All 44 were found with the tighter checker, though on several builds. Seeds were run in order, but for the plants marked *, for which those with the fitting faults were tried first.
So `-plant all -seeds 1000` has not been run as one command.

| plant | before | what changed | seed |
|---|---|---|---|
| `late-answer-stays-ended`, `reset-ends-later-reads` | removed | The checker could not have convicted either, and no agent fetched during a reset. `crossing.go` does both. | 5, 3 |
| `ignored-withdrawal` | not found in a minute | Some fetches get a deadline of under 20 ms, so they fail once they have been recorded. | 3 |
| `arrival-at-last-byte` | not found in a minute | It had stopped planting its bug, since the gateway still had the time of the first byte. | 4 |
| `parallel-hides-others` | not found in a minute | An agent now makes the three writes that it takes. | 2 |
| `kept-view-outlives-prune`, `kept-view-ignores-tombstone`* | dropped in `af078a1`, and since put back | nothing | 9, 29 |
| `silent-prune` | found, and then not in a minute | A fix had added a value to its statement, so it forced the wrong one. `5dc84c4` repaired that. | 3 |
| `second-founding`*, `trusted-old-disk`*, `one-copy-of-a-blob`* | not found in a minute | nothing | 17, 247, 15 |
| `unfenced-twin`*, `swap-beside-a-twin`*, `vote-below-the-bound`* | not found in a minute | nothing | 272, 272, 743 |

A minute was about 30 seeds. The simulation had also excused an exit as "replaced" on either of two rival hosts, for ever. It now does so only for a key that a later one
may have replaced, or that an earlier one may replace because the cluster had not admitted it yet.

## The soak

`7919b32` had split one row, on the highest of the log's files and all that no metric counts, into two. The second judged a mean, so a late spike passed.
The old row had failed on tables that were being written. A sample now looks again for up to 5 s while there are such files, so the old row is back, with its 5%, beside the two others.
Only made-up samples have tested that here.

## Parallel commits on real sockets

`dbe6f39` had moved that test to the fake clock. `TestParallelCommitsOnRealSocketsAreBothAccepted` demands 200 on real sockets again, in a shape that a stall cannot put in doubt.
It passed five times under `-race`, and fails if rule 12 is taken out.

## Tests that had never been seen to fail

Each fix was undone in a copy, one at a time.

| test | what was undone | it failed |
|---|---|---|
| `TestNodeMapsNoFileOfItsDirectoryForWriting` | a file `ledger` is mapped again | yes |
| `TestKeyOfACommitThatIsTurnedAwayIsRemembered` | the gateway is not told | yes |
| `TestCommitOnAConnectionThatWasQuietCanWaitForAHangUp` | no connection is quiet | yes |
| `TestClientThatResetsEveryConnectionGetsThrough` | no fetch is spared | yes |
| `TestListingThatIsDroppedIsTakenBackThoughOneWasBefore` | the mark is never used up | yes |
| `TestAnswerThatIsDroppedAfterAShutdownIsTakenBack` | `EPIPE` is no reset, with and without the second look | yes |
| `TestPipelinedAnswersThatAreDroppedAreAllTakenBack` | only the last answer is watched | yes |
| `TestDecoderIsNotDoneWithALargeAnswerUntilThatCounts` | only the last byte is held back | yes |
| `TestCommitThatBeginsWithTheEndOfAHandshakeIsDatedByThat` | part of a record dates nothing | yes |
| `TestAnAddressBelongsToTheProcessThatAnswersThere` | no address is occupied | yes |
| `TestABarredKeyLosesItsConnectionsAndIsToldWhy` | no key is barred | yes |
| `TestARemovedNodeLeavesAndStaysOut`, `TestAReplacedHostIsRefusedAndStops` | the roster is not consulted | yes |
| `TestTheWaitForTheNamingCountsAgainstTheDeadline` | that wait is not counted | yes |
| `TestOnlyOneFamilyOfAddressesNamesSessions` | the other family names sessions too, for each of the two | yes |
| The three in `internal/node/naming_test.go` | any node's flag is stored; and, apart from that, a missing flag counts as agreeing | yes, two each time |
| `TestABarredHostIsRefusedAndExits` | the node gives its transport no guard | **no** |

The last passed because a barred node also exits on a refused heartbeat. So nothing tested that a real node's transport refuses the key, which is the fix of KB25.
The test now connects with that key itself, and fails without the guard.

## Changes that stand

| change | finding |
|---|---|
| The vouch in `TestAReplacedHostIsRefusedAndStops` | The two sound nodes have lost power, and the third is an empty host with a new key. Its word proves nothing, so they must wait. The test asserts that they do before it vouches. It is a cost in availability, under KB21. |
| `testForgotten` gives each reply the voters that it has kept | Only a voter's own host counts now, so the fixture has to be one. Its cases and answers are the same. |
| KB16's test is marked `ByChance` | It showed the bug in 100 runs of 100, but is on record as having missed it twice in 18, so `Open` could fail by chance. It still fails on any third answer, or if reading again does not help. It will not notice if the bug goes. |
| The test of replicas' agreement lets a crowd be lost | Crowds are not stored. By reading, one that is shown after a restart cannot differ from the model's. 2,000 checks passed. |
| A move may begin with half of the replicas live | Any half meets every majority. With three or five replicas nothing changes. |
| Two tests in `traps_commits_test.go` expect a stored 409 where they had 503 | Stricter: they also demand its replay. |
| A read is announced after its write | Stricter: it must also not be announced if the write fails. |
| A move may begin with fewer still, from a whole replica and in place of a gone node | That is a fix's purpose. The random test never makes a replica lack a body, so only `TestAPartitionWithoutAMajorityMovesOnlyFromAWholeCopy` and `short_test.go` hold it to "whole". 5,000 checks passed. |
| The tests of a missed renaming, a reset after a revocation, a waiting second host, a used share and the observed counts | Marks of known bugs became assertions, so they are stricter. All but that of the share passed 10 or 40 times in a row. The mark that is left on the counts is `ByChance`. |
| A store of bodies opens though no file is readable | The old test demanded the bug. The new one demands that nothing is vouched for or lost. |
| The tests of a restore's floor, of elections and of dating; the model of rejoining | Read only. Their cases and limits are the same, or wider. |
| The adapted script of `upgrade-renames-sessions` | Read only. It passes if Bob's node has exited, without looking why. The tests in `naming_test.go` check the reason. |
| The tests of a proxy's hang-up, first byte and repeat; of `/routez`; of a torn note; of the table of tokens | Read only. Each demands as much as before, or what its fix changed on purpose. |
| The adapted scripts of `nginx-repeats-operator-writes`, `unreadable-body-crash-loop`, `kb25-removed-node-key`, `kb3-second-vouch` and `kb6-one-copy-for-ever` | Each shows its bug on `6f358d0` and not on `69dd4ff`. That of KB6 asks for less than the original: a cluster that is founded with `--replicas 1` still keeps one copy. |

The two tests of the mapped file of sent sets went with the file, and nothing as strict replaces them: [KB16](bugs/KB16.md) is wider than it was.
The changed tests of the sequencer and of the operator's commands, the floods' new rows, and the stand-ins of the tests of tokens were not reviewed. Nor was anything that changed after `f3d21fc`.

## A second review

Another model read the changes to the checker, the simulation and the soak from `e8db2c5` to `521f37a`.

| change | finding |
|---|---|
| A retry has the span of its first copy | It is as the guarantees say. It could excuse an accept only through rule 12, which was the bug above. |
| A span of over 30 s excuses an `unread_target` | That rule looks at no other verdict, so it excuses no accept. It is generous: a quick commit on a connection that was long idle has such a span too. |
| Rule 12 uses the whole span of doubt | **It hid a wrong accept that the checker of `e8db2c5` convicts.** A version of unknown author passed for the session's own if the session had a lost write of that shard, even one that was sent after the version had been seen. Such a write must now have been sent in time. |
| A parallel commit may be rejected across a reset | It excuses only a rejection. It is wider than rule 7, which speaks only of reads after the reset, and the guarantees list it as needless. It had no test. `TestAParallelCommitMayRejectAnotherOnlyAcrossAReset` and seed 60835 both pass with it, and fail without it. |
| The soak's rows, and the simulation's keys | Read only. Both are stricter. The soak's unit tests use made-up samples and a fake clock, and passed. |

`TestDoubtExcusesNoAcceptBehindAnotherSessionsWrite` has nine histories with a wrong accept, under each kind of span. Three passed the checker before that repair, and none does now.

Nothing was found that fails by chance. The new bounds on real processes rest on a margin of a second, which reading cannot prove enough.
With the repair, seeds 1 to 220 of the simulation passed, on two builds. So did one run each of `TestKill`, `TestPause`, `TestKillOfAll` and `TestAnOlderCopy`.

### The independent check of clients' records

It doctors its records to show that it can fail, and missed two forgeries in each of two runs. The fault was in its choice of lines, and not in the product.
It forged a commit of a kind that it does not check, or one beside a fetch that had timed out, which it excuses. With fitting lines, it caught all three kinds in each of four records.
The unchecked kind had 12,660 accepts in those records, and an added check found none of them stale.

It also had no case for three rejections. In each, the commit before had gone to a paused node and taken 0.9 to 4.3 s, and the read that was named had been made during that pause.
So the read was in that commit's span of doubt and did not count as checked, which is among the [needless rejections](../docs/guarantees.md#needless-rejections).
Two of the sessions read again and got through. The record of the third was not followed further.

## A third review

A model that had written none of them reviewed three later changes.

### `b17206b` changed the simulation, and the fault was the checker's

At its parent, 6 seeds of 640 failed with "a rejection has no grounds". The commit exempted slow uploads from a new hold of 50 ms, as the HTTP server does, and the failures went with their cause unknown.

Five of the seeds were traced, and each had two copies of one key uploading to one node. The copy that began later, by 1 to 17 ms, ended its upload first. During its hold the other ended too, and dated it.
So it was rightly judged by the reads at the first copy, which then got the replay. In seed 511 the alarm was on the next commit, for a read that the earlier one had therefore not been checked against.

The checker dated a commit only by copies that had failed, and not by one that was still in flight. The hold only widened that window, so any seed could still have met it.
Now such a copy counts too, for rejections alone. With that change and no other, all six seeds pass at the parent, and **`b17206b` was undone**.
`TestACommitMayBeDatedByACopyThatIsStillInFlight` has three histories that the old checker convicted, and six beside them that must still be convicted.

### `6c18140` stands

A lost write cannot have made a version that was seen before it was sent, so the change only takes an excuse away.
The excuse for the whole span has since gone too, and its nine histories are convicted without it. So the test gained a slow commit, with which it fails again if the change is undone.

### KB18's test had been replaced by a weaker one

The marked test read shards at random, in thirds of 20 s. Its replacement has the same 5%, and fails without the fix, but reads each shard in one burst. It shows that idle shards leave, and nothing about a steady load.
The old test was indeed wrong: it gives the same figures with the fix and without. These are the last third's cache as a share of the middle one's, for three seeds each.

| shards | reads a second | a write after | thirds of | with the fix | without |
|---|---|---|---|---|---|
| 200 | 20 | none | 20 s | 285 to 323% | 285 to 326% |
| 200 | 20 | none | 120 s | 100 to 101% | 100% |
| 1,000 | 50 | one read in three | 120 s | 94 to 100% | 140 to 142% |
| 1,000 | 20 | one read in three | 200 s | 112 to 123% | 174 to 186% |
| 1,000 | 20 | none | 200 s | 122 to 126% | 138 to 142% |

`TestTheCacheLevelsOffUnderASteadyLoad` is back with the third row, and its old seed and limit. Its figures differed by under 0.01% in 15 runs.
The last two rows show what the fix leaves. A version is cached from its fifth read however long that takes, so where reads are rarer the cache takes longer to level off. Even so it held under half as much as without the fix.

### Two more false alarms

A seed without faults had a pruned session send a commit while its reset was on its way. The reads at that arrival were unknown, so the commit got `unread_target`, which is right.
A strict check allowed that only after a second, or when memory was short. It now allows it for a commit that crosses with its session's reset, in runs whose limits can prune sessions, since a history need not show that one was.
It excuses no accept. `TestACreationMayBeUnprovedIfItCrossedWithItsSessionsReset` has both sides.

In another such seed, in scope `commit`, two copies of a key were uploading while a third commit was accepted. The later copy was dated by the earlier, so it was in doubt, and the read that had been retired permitted it no write.
The guarantees list that rejection as needless, but a strict check knew of no doubt. It now allows an `unread_target` after such an accept, if either commit had an earlier copy. The half in which that is the accepted one was found by reading.
It too excuses no accept, and `TestAnAcceptInTheSpanOfARetryTakesTheRightToWrite` has both sides.

### Those changes were reviewed in turn

Another model found that none of them can pass a wrong accept, and that two passed a forbidden rejection. The allowance for a reset held in runs that prune nothing, and that for a retry took in accepts from before its first copy.
Both were then narrowed as it proposed, each with a case in its test. The guarantees had also not said where a retry's span ends, and now do.

## A fourth review

A model that had written none of them read the changes to existing tests, the checker and the simulation from `a096ed25` to `24bfec26`. The machine was several times overloaded throughout.

### The plants on one build

Of the 164 plants of `17c0dad2`, **76 were found, 34 were not found, and 54 were not tried.** So they have still not all been run on one build.

The plan was 40 seeds each, but all seeds together got only half an hour of CPU. So a plant got three seeds, or six for twins and groups. They were chosen from 1 to 300 for their faults, their cost and what they had found so far.
"Not found" therefore says little: the twins once took until seed 272, and `holder-whole-at-once` until 22.
Thirteen seeds made all the finds. Twelve of them were run without a plant too, and passed. Seed 118, which found `damaged-tombstones-forgotten`, was not.

| | plants |
|---|---|
| not found in six seeds | `bundle-deleted-before-the-cut`, `bundle-acknowledged-unsynced`, `swap-beside-a-twin`, `unfenced-twin`, `holder-whole-at-once`, `group-dropped-early`, `overtaken-submission-placed` |
| not found in two or three | `absent-node-passes-for-able`, `record-outruns-a-partition`, `search-of-several-positions`, `list-of-writes-cut-short`, `own-write-hides-match`, `own-match-rejects`, `retirement-by-position`, `ignored-withdrawal`, `parallel-rejects`, `pipelined-during-download`, `blank-line-hides-pipelining`, `paused-node-stale-write`, `get-with-body-hides-pipelining`, `stalled-answer-outlives-accept`, `late-verdict-backdates-fetch`, `kb10-node-dies-answering`, `kb9-lost-answer`, `lost-last-answer-stands`, `joined-packets-pass-for-one`, `doubted-reset-leaves-session-pruned`, `copy-is-newest`, `earlier-memory-excused`, `revival-outlasts-pruning`, `tombstones-deleted-early`, `lost-tombstones-read-as-absent`, `unwatched-session`, `silent-cutoff` |
| not tried | `forgotten-news`, `blind-commit-decides`, `ignored-bound`, `unrecorded-fact`, `taken-twice`, `convoy-skips-a-seat`, `rider-trusts-its-parts`, `unchecked-part`, `oldest-part-trusted`, `part-permits-whole`, `part-edit-widens`, `leader-rejects-parts`, `line-left-open`, `ignored-version`, `unasked-version`, `kept-view-ignores-gaps`, `kept-view-ignores-keys`, `kept-view-outlives-prune`, `kept-view-ignores-tombstone`, `forgotten-keys`, `unsifted-read-set`, `unchecked-read-set`, `leader-rejects-parallel`, `kept-view-ignores-rejection`, `trusting-window`, `unchecked-key`, `unchecked-view`, `dropped-write-leaves-horizon`, `follower-misses-a-key`, `early-verdict`, `early-cut`, `vote-below-the-bound`, `second-founding`, `trusted-old-disk`, `vouch-without-quarantine`, `loss-spares-empty-session`, `any-peer-is-deputy`, `trusted-stop-note`, `released-before-the-answer`, `freed-under-a-reader`, `patched-under-a-reader`, `skipped-log-sync`, `skipped-blob-sync`, `one-copy-of-a-blob`, `swept-attachment`, `early-sweep`, `spool-drops-events`, `unlisted-blob-forgotten`, `copy-keeps-old-records`, `loaded-head-unfiltered`, `revision-dropped-with-page`, `session-dropped-with-page`, `repeat-unnoticed`, `outcome-dropped-early` |

### The scripts of earlier bugs

Of 121 scripts, 107 passed on `17c0dad2`. Two of the rest said that they could not tell, and each had met a new bug.

| scripts | why they did not pass |
|---|---|
| `kb1-move-behind-cut` | [Read sets filled a small log.](bugs/read-sets-fill-small-log.md) It passes now. |
| `backup-fails-far-under-budget` | [The backup waited on its report.](bugs/finished-backup-waits-on-its-report.md) It passes now. |
| `kb11-lost-cancellation`, `kb12-late-parallel-create`, `one-notice-cancels-many` | They are open, and documented. |
| two of HAProxy, four of nginx | They need an HTTP proxy's configuration, which [is no longer shipped](no-http-proxy.md). |
| `kb6-one-copy-for-ever` | It asks for one replica, and then empties a disk. |
| `kb3-second-vouch`, `kb25-removed-node-key` | They have not fitted the product since their fixes, and end as they did before. |

On `24bfec26` the 39 scripts of disks, replicas, consensus, backups and the read rules were run again. All passed but `one-notice-cancels-many`.

### Changed tests

| change | finding |
|---|---|
| The searchers open fewer sessions | **It hid [a bug](bugs/newest-sessions-evicted-first.md).** The check was right. The earlier workload was not at hand, so one with more sessions was written anew. |
| A seed may make 12 million wake-ups, where it had 90 s of CPU | **Stricter for tight loops, looser for costly ones.** Two plants reached the count after 35 and 39 s. But 175 runs that passed made 32,000 to 239,000 a second, with a median of 74,000, and at those rates it is 50 to 370 s. It stays: one of those runs made 3.9 million, and too few were measured to lower it safely. A run that never ends still fails. |
| `TestLargeReadSetSendsTheLeaderLittle` | **Looser in all**: 11 bytes a read, where it was 5. The record of commits needs the other 6, and the rest is held to the old limit. |
| `verify/ports` dials | It asserts nothing, and still sees every listener. |
| `TestAPauseLeavesEmptySeconds` | As exact as before. The counts now go to a pause's first second on purpose. |
| `go test` runs four seeds | CI still runs the others. |
| The checker's searches, copies and feed | Each new allowance needs a new kind of request. |
| The record's tests checkpoint every second | Their waits and limits shrank with it. Read only. |
| The outline's test; examples of refused methods, encodings and formats; the count of tools; `FuzzReceive`; the backup's metrics | Each follows a change that was meant. Read only. |

The adapted scripts for pods were not reviewed. By reading, `d73d0814` and `cebf5081` change no behaviour. `fa49ec12` [did](bugs/second-start-renames-node.md).

### Rolling upgrades

`finalize` met a full disk, a label that no node could write, a paused follower and leader, and old and empty disks under either build. Each ran on three processes, and on six with two groups.
In all ten runs, two of them on `24bfec26`, every shard was read back and all nodes ended on one version. Nine had agents, whose histories passed the checker; in two of those the agents had stopped before the end. No times were measured.

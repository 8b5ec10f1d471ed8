# An independent test of the leader's fixes, and a check of changed tests

By a model that wrote none of them, at bf97d613. All runs used unchanged programs as separate processes, under light load on a busy machine. No Go test was run.

## Removing a lost voter first
Four nodes lost a member. A second fault came at one of the changes of Raft's members that follow: a kill, pause, clean stop or empty disk, a reboot of all, or the lost member's return.
Of 48 runs, 12 had nodes of 4921c91d beside the new leader, and 7 were controls on the build before the fix. Two writers' accepted commits were read back at every node.
**None was lost, and no term had two leaders.** In the first 24 runs the script also counted the changes that the newcomer replays, so some faults came earlier than planned.

**A find: a sound majority commits itself out of service.** The follower is killed as the newcomer becomes a learner, and the lost member returns. The leader has yet to miss the follower, so it proposes the removal.
The returned member elects it and commits that entry, after which every majority needs the follower. Three of four nodes answer 503 until that is back.

| the follower is killed | runs without service |
|---|---|
| between the learner's entry and the newcomer's vote | 9 of 9 |
| after that vote | 0 of 2 |
| at such a moment, before the fix | 0 of 6 |

So [KB24's cost](bugs/KB24.md) is larger than it says: the span also has the time that the leader takes to miss a follower.

Three reboots and one clean stop of all, with the notes removed, waited for the lost member, whose removal had not ended. That is [KB21](bugs/KB21.md), and the build before waits too. No node left a stop note.
Commits that waited through a reboot got needless 409s, as they do on 4921c91d.

## Leaving a starved host
Each of three nodes read a `/proc/stat` that the script wrote, so the stolen time was not real.

| stolen from a follower | from the leader | hand-overs |
|---|---|---|
| 10% | 60% | 3 in 60 s, all in the first 13 |
| 20% | 60% | **10 in 60 s**, in both of two runs |
| none | 60%, from its 16th second | **5 in 110 s** |

**A find: the lead can go round without end.** `hunger.since` is cleared only under 17%, so an old spell's date makes each new one seem to have begun apart from the lead. A cap that takes over 15 s to bite passes too. No request failed.

## The ration and queued requests
400 commits met a node whose peers were paused for 0.5, 1.5 and 2.5 s, and about half of them or more queued. All were answered, no accepted one was lost, and the node was quick afterwards.
The slowest answers took 2.1, 3.9 and 4.2 s, timed by a client that shared a machine with a load of about 60. Overload was not run.

**A lead, by reading.** While a ration is on, `usual` now falls only after a lull in which two samples began, or at an outage. A sample lasts as long as requests take, and a lull lasts 1 s.
So if a slow disk has raised `usual` to half a second, the aim of over 1 s may stay for as long as the flood. Any quick sample used to lower it.

## The changed tests
| test | verdict |
|---|---|
| A stand-in that stalls (KB24) | Stricter: five moments, no mark, and the steps are counted. It lost the stall after 5 s, and has no fault of an old member. |
| `untested` has KB24 | Looser: an open bug has no marked test. What is left of it was never reproduced. |
| `TestAFullDisk` | Stricter in that the node may not exit. Looser in that its node no longer restarts from files that a full disk has cut short, which a test in `internal/node` tries only on a mock disk. It also deletes the reserve. |
| Three tests with 200 MiB free | Stricter on when commits are refused. Looser on reads and resets at 1 MiB, which are now refused on purpose. |
| A refusal's frames | **Looser:** 7 in all became 6 and 2.5, after a failure by chance. It would still catch a round of the log. |
| Reads on the last room | Stricter. |
| A start that is cut short, with EROFS | As strict, since ENOSPC no longer ends a rename. It does not try that wait. |
| Two tests of commands that count requests | As strict on what they hold, and stricter on exit codes. |
| The proxy that repeats writes | Looser: like those two, it skips the request that gets the stamp. Seven real commands had that one held and repeated, and none undid a later command. |
| Whether a node may be taken down | Stricter, but of `/stopz`. It now expects the 200 from `/readyz` that was the bug. |
| A node without the table of tokens | As strict, with the leader's confirmation stubbed out. |
| Tokens after a restart, pipelines, a cut-off node, the panic, nginx, arrears | Stricter. |
| The simulation's full disks | Wider. No room at all is drawn a third of the time, where it was half. |
| The rest | As strict: only their set-up changed. |

## Not tried
Five members, real stolen time, and the same gap in `shouldExcuse`. A slow `rm --purge` looks again, and so erases what an agent wrote meanwhile; that seems to be meant.

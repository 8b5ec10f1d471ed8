# give-up-test-forgets-checkpoint

Status: fixed. The test was wrong, and the product has not changed.

**Found by** CI.

**How it showed.** `TestMembersThatHaveSavedWhatIsGivenUpKeepTheirVotes` failed with "it never happened that the bundles were given up". It did so in 10 of 1,517 runs, with 1, 2, 4 and 32 CPUs. The error was `ErrUneven` each time.

**Cause.** The test copies four disks, commits, and 100 ms later puts the copies back. It means those nodes to forget one commit. But checkpoints come at random times. If a node finished and reported some in those 100 ms, the leader could cut the log past the checkpoints in its copy.
The node then had to withdraw those replicas when it came back. They were the only ones of their partitions that were not past the lost bundle. So the refusal was right: a give-up would have left those partitions with no replica.
That is a state of [uneven-stops-refuse-give-up](uneven-stops-refuse-give-up.md), and not the one that the test is about.

**Fix.** The nodes' reports are lost between the copy and the crash, so the leader hears of no checkpoint that a copy lacks. The requests, the waits and the assertions are as they were.
`TestACrashJustAfterAGiveUpLosesNoPartition` put disks back in the same way, and shares the helper. A give-up that never succeeds now shows its last error.

**Test.**

| | before | after |
|---|---|---|
| as it is | 10 of 1,517 runs failed | 0 of 1,500 |
| with a checkpoint every 300 ms | 20 of 80, each with a replica behind the cut | 0 of 80, and none had such a replica |
| with the fix of [give-up-empties-most-members](give-up-empties-most-members.md) undone | not run | 8 of 8, with `ErrDiverged` |

A second reader, a model, found that the tests assert what they did before.

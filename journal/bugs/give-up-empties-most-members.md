# give-up-empties-most-members

Status: fixed.

**Found by** the simulation: seed 402150 at `a79a77c4`.

**How it showed.** With groups, two of three members lost their disks, which is beyond promise 1. They started empty and were vouched for, and the operator gave up a lost bundle. Both then stopped with `ErrDiverged`, and were emptied again as the manual said. The cluster then had no leader.

**Cause.** A node stopped for good if one of its replicas had applied an entry that was given up. Emptying it also took its log, which was sound.

**Fix.** From version 8 the map says which losses are give-ups. The leader allows one only where every partition has a replica that stopped in time.
So a node withdraws just its replicas that are past it, erases those whose checkpoints are too, and copies them again. It exits as the others do, to forget its caches, and keeps its log and its vote.

After a vouch nobody has checked that another replica is left, so the node still stops and leaves its directory as it is.

**The option that lost.** The node could set its whole database aside, as after damage, which would delete nothing. But it may also have the only replica of another partition that stopped in time.

**Cost.** Such a node may exit twice. Its copy of the given-up commits is no longer kept for the operator.

**Test.** `TestMembersThatHaveSavedWhatIsGivenUpKeepTheirVotes` in `internal/node` fails without the fix. The seed repeats only at its own commit.

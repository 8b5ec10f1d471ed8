# skew-puts-restore-ahead

Status: fixed where the backup or the restore's second clock shows the skew. The rest is open. For a restore it is a limit of the idea once the skew passes any wait, such as the two minutes that were tried. A vouch goes by one node's clock.

**Found by** reading the fix of [standby-restored-later-goes-back](standby-restored-later-goes-back.md), by a model.

**How it showed.** Only in its test. A cluster was restored by a clock that was 50 s ahead, which is allowed, and backed up at once. That backup was restored by the slower clock.
The new cluster began 2^44 above the backup, which is 51 days ahead, so versions would have gone back at any restore of another backup in that time, or of the same one.

**Cause.** A backup whose position is ahead of the clock was taken as proof that a clock is wrong. Two clocks that both pass the check can be two minutes apart.

**Fix.** If the backup is ahead by two minutes or less, the restore is refused, and says how many seconds to wait. `--trust-clock` does not overrule that, since waiting mends it whichever clock is right.

**What lost.** Starting two minutes ahead needs no refusal, but a second restore by the same clock could then start lower.

**Siblings.** Two restores that are closer in time than their clocks are apart can still start in the wrong order, if the second loads an older backup. Neither knows of the other.
A cluster that a wrong clock has put far ahead stays above later restores until the clocks reach it. The docs make the promise only for a right time.

**A second fix.** A restore has two clocks, the command's and the node's, and went by the command's though it saw them differ by up to a minute. It now starts by the faster, and waits until the slower has come as far.
So restores are in order if either clock of each is right. `--trust-clock` says which that is, and waits for nothing.

**Tried, and not kept.** A restored cluster could stay shut until its clock is two minutes past its floor. The independent test of the fixes to copied directories and continuous backups, by a model, proposed that.
With that wait, a restore by a clock 30 s ahead was in order with the next, and one by a clock 150 s ahead was not. Each took 120.2 s for a tiny backup.
So it orders sites whose clocks are that close, but nothing bounds or measures the distance between two sites' clocks. The promise would still rest on them, and every restore would be two minutes longer.

**Why no node can close those for unbounded skew.** In one history a backup is restored once, at noon by its hosts' clocks. In another, it has just been restored on other hosts, whose clocks said a minute past, and that cluster has been lost.
The new nodes have the same file and the same clocks, and the first history must be served. Whatever floor they choose, the other hosts' clocks may have been further ahead. A vouch that loses the entries with an earlier floor is alike.
Writing each floor into the place was weighed. It does nothing for a file, a pipe or a copy of the place, and a restore needs no right to write there. The quarantine refuses those sessions' commits, whatever the clocks say.

No other source can take the clock's place. Let one file be restored on two sites that never meet, X and then Y, or Y and then X. Without a clock each site has the same input in both orders, so it chooses its floor alike, and in one order the later is not the higher.
The only other way to keep promise 3 is to show an earlier session no version at all, by refusing reads in a quarantine. But a session that has been refused stays pruned, and a pruned session must be able to read.

**Cost.** Such a restore waits for two minutes at most, and any other for as long as its two clocks differ.

**Test.** `TestASlightlySlowerClockPutsNoClusterAheadOfLaterRestores` and `TestOneRightClockOfTwoKeepsRestoresInOrder` in `internal/cli/transfer`, which failed before. `TestASecondRestoreOfOneBackupStartsHigherThoughItsClockIsBehind` is marked for the rest.

# many-stale-reads-collapse-node

Status: fixed.

**Found by** [the independent test of clients at the limits](../clients-at-the-limits.md), by a model.

**How it showed.** 250 forks had each read 9,900 shards, which another session then rewrote. On one node with `--memory 512MiB`, none of their commits was decided, and other agents got no answer until long after the load had ended. The node took 1,585 MiB. Release 9 got through, at 736 MiB.

**Cause.** Admission charges a commit for the reads in its view, and a packed read is in none. So each of these commits was admitted as a light one, and only then took 9,900 reads out of its pack: 3 MB, all 250 at once.
Each read also copied the list of those before it, which made 100 MB of garbage for a session. Since [a shared pack is charged once](../full-caches.md), all such forks stay in the cache. That is probably why release 9 fared better.

**Fix.** A commit first asks the cache how many reads its view would unpack, and is admitted for those. If they are few, that question takes them out, so a usual commit checks its pack once. The list is copied once for each check.

With the tester's script all 250 were then decided within 29 s on a shared core, 38 of 39 other agents were served, and the peak was 437 MiB. One such rejection alone took 0.07 s of CPU, and had taken 0.2.

**Cost.** One more look into the cache's table for each commit.

**Test.** `TestManyStaleReadsAreCountedBeforeAnyLeavesItsPack` covers the cache. Only the script shows the collapse itself.

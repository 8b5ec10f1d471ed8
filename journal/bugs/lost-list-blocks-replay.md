# The replay of a long rejection gets 503 once its list is lost

Status: fixed.

**Found by** the simulation: seed 500 at 84504ec3.

**How it showed.** In a healed cluster with one replica, the replay of a rejected commit got 503 for as long as the audit waited.
The rejection's list of names was a blob on node 1, which was being removed. Node 1 was cut off for 3 s, after node 0 had copied the partition and before it had fetched that blob.
The simulation's operator asks for the removal every 200 ms, and so wrote node 1 off. Node 0 gave up the blob, and did not ask for it again when node 1 was back. The blob was neither collected nor damaged.

**Cause.** There are two.

- The blob is lost in the same way as [old versions](started-last-holder-erases-old-versions.md). `readgate cluster remove` asks only once, so an operator has to run it while the node is down or cut off.
- A replica that has given up such a blob keeps its record, and so answers that it is still to be fetched. The key then gets 503 instead of `key_expired` until `--key-retention` ends. It is not run again.

Only a rejection with over 32 KiB of names has such a blob. The simulation and the test lower that limit.
By its code, d6ae0848 writes no node off and would have waited for node 1, but answers in the same way if every copy is lost.

**Tried, and not kept.** A repeated removal did not write the node off. Seed 500 then copied the blob after the cut, and passed. But that is the only way to end a removal whose last holder is lost on the way.

**Fix.** From version 9 on [a removal gives up nothing](../horizon.md), so the list is fetched when its holder is back. If every node that could have it denies it, the replica drops its record, and the key gets `key_expired`.
That is safe, since only a rejection has such a list.

**Test.** `TestALongRejectionsKeyIsAnsweredAfterTheLastHoldersOfItsListAreRemoved` in `internal/node`, with holders that are up, that return, and that are given up.

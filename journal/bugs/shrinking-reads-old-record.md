# shrinking-reads-old-record

Status: fixed.

**Found by** seed 4000299 of `1768d0bc`, one of [1,500 fresh ones](../seeds-of-release-10.md).

**How it showed.** A node with a sound disk stopped with "damaged files: a part of a session is missing".

**Cause.** The pass that shrinks pruned sessions read their records from the last checkpoint, without the replica's lock. It then saved those copies, if there had been no checkpoint since and the session was not in memory.
That guessed that whoever saves a session also keeps it in memory. A session that is old enough to be forgotten is not kept, and nor is one that the pass itself has saved. The old record then named parts that had been deleted.

**An earlier fix was too narrow.** Seed 116 had shown the same message after [a redaction](../redaction.md), which was then made to keep its session in memory. That left the guess in place.

**Fix.** The pass takes only IDs from the checkpoint, and reads each record again under the lock. The count of checkpoints has gone.

**Test.** `TestShrinkingGoesByASessionsLatestRecord` gave that message in both of its cases before the fix. It replaces the test of the count. The seed cannot show the fix, since any change of the source redraws it.

**Cost.** One more look-up under the lock for each pruned session that had outlived its page, and is not in memory. That was not timed.

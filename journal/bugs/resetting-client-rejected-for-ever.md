# resetting-client-rejected-for-ever

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** With no fault and no rival, a client that read 300 shards whole and closed each connection with a reset was rejected for ever. The fix of [kb9-lost-answer](kb9-lost-answer.md) had caused it.

**Cause.** A node remembered which fetches it had taken back in a table of 4,096 hashes. Two fetches with one slot evicted each other, so each was always a first offence.

**Fix.** The mark is on the session's own record, where it is exact and the same for all nodes. The next fetch of that version takes it over, and stands. A listing's later pages follow its first. The script now shows 0 of 3. That rule [still locked some clients out](resetting-client-out-of-phase.md), and has been replaced.

**Cost.** A byte for each record of a session that has such a mark.

**Test.** `TestClientThatResetsEveryConnectionGetsThrough` in `internal/server/httpapi`.

**Since then.** That fix let dropped answers through too, and has gone with its tests. Under [proof by close](../delivery.md) a client gets through if it closes in good order when it is asked to. One that never does is rejected on purpose.

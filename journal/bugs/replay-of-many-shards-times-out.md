# replay-of-many-shards-times-out

Status: fixed.

**Found by** the independent test of the fix of [replay-names-no-version](replay-names-no-version.md), by a model.

**How it showed.** A keyed commit of 256 writes got `unread_target`, and those shards' versions then left the history. With 10 ms each way between nodes, every retry got 503 after 3.8 s, in place of the key's outcome. No released build had this.

**Cause.** That fix recorded each shard's present version as of the position at which it had been looked up. So each took a round of its own at the sequencer, one after another.

**Fix.** All are taken as of the position of the commit's view, and one round records them.

**Cost.** None.

**Test.** `TestARefusalOfManyShardsIsReplayedThoughTheirVersionsAreGone` in `internal/node` failed before, and the finder's script now passes.

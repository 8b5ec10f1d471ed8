# lagging-replay-is-no-read

Status: fixed.

**Found by** a model that narrowed the checker's excuses. One of its new scripts passed on one node, and failed now and then on three.

**How it showed.** A session had a HEAD of a shard, and got `unread_target` for it. It was reset, and its next agent had that answer replayed by a node that was behind.
The shard was deleted, and a commit that rested on its existence was accepted. The same held for a `stale_read` for a write's `version`. It was shown on nodes in memory, and not on real processes.

**Cause.** A refusal records no read if one that counts already stands for it. The sequencer confirms the view by which a commit is judged, but a replay never gets there. Its view had the outcome, and not yet the reset.

**Fix.** Such a replay takes a barrier, and looks at the session again. The other replays that are reads, of takes and of bounds, do not depend on the view's reads.

**Cost.** One more round for the replay of those two answers.

**Test.** `TestAReplayedRefusalIsAReadAtANodeThatIsBehind` in `internal/node` failed before.

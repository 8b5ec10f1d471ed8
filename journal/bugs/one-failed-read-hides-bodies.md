# one-failed-read-hides-bodies

Status: fixed.

**Found by** an independent test of the fix for [bad-sector-crash-loop](bad-sector-crash-loop.md), by a model.

**How it showed.** One read failed at a single node's start, and would have worked a moment later. The node went on without that file of bodies. Their shards got 503 until it was restarted, and its log said to delete them.

**Cause.** That fix passed over a segment at its first EIO, where every other file got a second try.

**Fix.** The special case is gone. The start fails and notes the file, and the next one sets it aside only if it still cannot be read and peers have the data.

**Cost.** A bad sector in the newest segment costs one exit. A node without peers does not start while it lasts.

**Test.** `TestAReadThatFailsOnlyForAWhileCostsNoFile` in `internal/node`. It used to restart a node that had survived the fault, which hid this, and now leaves that one running.

# refused-command-applied-later

Status: fixed.

**Found by** the independent test of upgrades and backups, by a model.

**How it showed.** A proxy sent a command to a paused node, and then to another, leaving the first connection open. `rm` said "There is no shard", an agent created the shard, and the woken node deleted it.
Likewise `put` said "nothing was written", and its text appeared once an agent had deleted the shard.

**Cause.** A failed condition is not stored under the command's key, so a late copy is judged anew. Existence and absence can become true again.

**Fix.** The command first asks for the shard's history. If that speaks against the write, it sends none. Otherwise it names the current version, which may be a deletion.
For a shard that was never written it adds `never-written=true` to `if-version=0`. If another write comes between, `rm`, `put` and `edit` look again, and use a new key.

**Siblings.** A refused `revert` could undo a later write, and `--if-version 0` meant any absence. Both now name a version. [`import`](left-import-applied-later.md) has a narrower case, which is open.

**What lost.** Storing refusals would cover every command, but changes what nodes store. Naming a version on every try could keep `rm` from a shard that is written all the time.
So the ninth try asks only for existence or absence. If that is refused, the message says that a copy may still be applied.

**Limits.** A node of `d6ae0848` ignores `never-written`, so it is [no part of a request's digest](mixed-put-says-key-reused.md). At such a node a late copy still passes if a new shard was created between the look and the write, and then deleted.
A shard whose tombstone has been dropped looks unwritten again. A program that calls the routes itself must name versions too.

**Cost.** One more request for each shard, whose answer has [only the current version](revert-of-busy-shard-refused.md). A node of `d6ae0848` lists up to 10,000. `revert` of a busy shard is refused a little more often.

**Test.** `TestALateCopyOfARefusedCommandWritesNothing` in `cmd/readgate`, whose nine cases failed before. `TestRmDeletesAShardThatIsWrittenAllTheTime` covers the last try.

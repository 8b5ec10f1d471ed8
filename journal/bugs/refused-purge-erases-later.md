# refused-purge-erases-later

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A proxy sent `rm --purge` to a paused node, and then to another, which said that there was no such shard. An agent created it. The woken node then erased it for good, 9 times of 9.

**Cause.** The command named no version, and a refusal is not stored under its key. It is [refused-command-applied-later](refused-command-applied-later.md) again.

**Fix.** The command asks for the current version, sends nothing for a shard that was never written, and names the version, with the code that `rm` uses.

**Siblings.** The late copy of a purge that had got no answer erased the clean text that was written after the second run. `--if-version 0` meant any absence.
A write that was refused for another reason than its version, as a purge is before `finalize`, was sent once more with no version. It no longer is.
A program that names none, and the command's last try on a busy shard, are now [dated by their first byte](../late-operators.md). So is the command's look.

**Tests.** `TestALateCopyOfARefusedCommandWritesNothing` and `TestALateCopyOfAPurgeSparesWhatWasWrittenSince` in `cmd/readgate`, and `TestAChangeThatWasHeldUpUndoesNothingThatCameAfterIt` in `internal/cli/transfer`.

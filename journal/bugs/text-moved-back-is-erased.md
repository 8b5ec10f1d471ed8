# text-moved-back-is-erased

Status: fixed.

**Found by** the independent test of the fix of [revert-takes-kept-history-for-trimmed](revert-takes-kept-history-for-trimmed.md), by a model.

**How it showed.** A session moved a task from `todo` to `doing`, cut it there before `--since`, and pasted it back into `todo`. `revert --session` erased the only current copy, and exited 0. `d6ae0848` does that too. That fix had widened it to shards with over 10,000 versions.

**Cause.** An old version of `todo` itself explained the text, so `doing` was never taken for its source.

**Fix.** When a shard is its own source, the command looks again without it. The test that found the bug wrote the fix, and another model read it. No further test has tried to break it.

**Cost.** One more search of the index for such a shard. It can now be left, where it used to be reverted.

**Test.** `TestARevertKeepsTextThatWasMovedBackFromACut` in `cmd/readgate` failed before.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).

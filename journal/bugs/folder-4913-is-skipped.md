# folder-4913-is-skipped

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** Nothing beneath `tickets/4913` was synced, and nothing was said.

**Cause.** `4913` is the name of Vim's test file, and scratch patterns were tried on every part of a path.

**Fix.** They apply only to files, and `4913` only to a new and empty one. The first pass after an upgrade lists every shard again.

**Siblings.** A folder such as `drafts~`, and a shard `orders/4913`.

**Test.** `TestOnlyFilesAreScratch`, in `internal/cli/mirror`.

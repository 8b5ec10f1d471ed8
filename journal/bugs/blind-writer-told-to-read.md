# blind-writer-told-to-read

Status: fixed.

**Found by** an independent test of six nodes whose leaders were killed and paused, by a model.

**How it showed.** Three of 12,400 commits were adds that got `unread_target`, with the advice to read the budget and the log. An agent that obeys has a whole read of a busy shard, and is rejected from then on.

**Cause.** A commit whose reads at its arrival are no longer all known is rejected with that code, and every shard that it writes is named. The advice was written when every write needed a read.

**Fix.** The advice names only the shards whose writes need a read. If there is none, it says that the request was delayed, and to send it again. `shards` is as before.

**Test.** `TestAnUnprovedCommitIsNotToldToReadWhatNeedsNoRead` in `internal/server/httpapi`.

# reader-of-large-logs-meets-unstated-limit

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** A session read 60 declared logs of 570 KB. Each got one more line, and its commit was rejected.

**Cause.** A commit compares at most 64 MiB, of the texts that were read and the current ones together. The manual gave that limit only for a PUT of such a shard.

**Fix.** It now gives it for any commit. The limit stays, since it bounds what one commit can take. On real processes the rejection named 2 of the 60, and the commit passed once those had been fetched.

**Test.** None was added, since the code has not changed.

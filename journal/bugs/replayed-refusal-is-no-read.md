# replayed-refusal-is-no-read

Status: fixed.

**Found by** the independent check of a record of clients' requests under faults, by a model.

**How it showed.** A session fetched a deleted lock, and then repeated a key whose outcome was `unread_target`. Its commit on that old news passed.

**Cause.** Any counted read of the shard was taken to cover what a refusal tells. A replay can be older than that read.

**Fix.** Only a read of that version, or of an older one, covers it.

**Cost.** Such an agent is rejected once.

**Test.** `rule01-replayed-refusals.txt` in `internal/gateway/testdata`.

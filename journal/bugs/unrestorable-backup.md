# unrestorable-backup

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** An agent committed text with a 119-byte content type that had a non-ASCII parameter. It was stored as 332 bytes. Every later backup passed `--verify`, and none could be restored.

**Cause.** Three mistakes met. The limit on a type was checked before the charset was added and the parameters were percent-encoded. A restore held stored data to the limits for new input.
And `--verify` checked only the file's checksums and counts.

**Fix.** A restore refuses only what no cluster can have stored (`operator.CheckRecord`), so backups that exist already load. `backup`, `restore --verify` and `restore` read a file through one function,
which makes that check and those of the header. A commit whose label would take its type past 256 bytes gets 413.

**Siblings.** `--verify` also passed an export, a setting that no cluster knows, a shard that came twice and keys of no partition. It refuses those now. A shard's size is checked after its edits, and names are never transformed.

**Cost.** Reading a backup keeps a hash of each shard's name in memory.

**Tests.** `TestARestoreTakesATypeThatIsOverTheLimitForInput`, `TestVerifyRefusesWhatARestoreWould` and `TestNoCommitStoresATypeThatIsOverTheLimit` in `internal/cli/transfer`.

# reimport-keeps-wrong-charset

Status: fixed.

**Found by** the independent test of the clients and connectors, and that of the operator's tools, by a model.

**How it showed.** A file was imported as UTF-16, saved as UTF-8 and imported again. It was served as `charset=utf-16`. The other way round was as wrong.

**Cause.** An existing shard kept its whole type, since a file says little of that. But its bytes do say which charsets it cannot be in.

**Fix.** The shard keeps its type unless the new bytes contradict the charset. It then gets the charset that a new file would.

**Siblings.** Bytes that fit the old label keep it, such as ASCII or invalid UTF-8 under `windows-1252`. A PUT without a type is the agent's own statement, and is left.

**Cost.** None.

**Test.** `TestAFileThatIsImportedAgainLosesACharsetThatItNoLongerHas` in `internal/cli/transfer`, which failed before.

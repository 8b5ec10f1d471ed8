# purge-fails-an-export

Status: fixed.

**Found by** the independent test of the operator's tools, by a model, as a lead.

**How it showed.** A shard was purged while an export ran. The export failed with `version_gone`, and left a directory that a second run refuses. A backup failed likewise.

**Cause.** Both are of one position, and the purge had taken a version of that position.

**Fix.** The node says that a purge was the cause. The command then removes what it has written, and begins again at a later position, five times at most. A backup to standard output cannot, and says why it failed.

**What lost.** Keeping the version for the export would copy a secret after its purge. Leaving the shard out would give a state that never was, and break the archive's count.

**Test.** `TestAnExportOrABackupThatMeetsAPurgeBeginsAgain` in `internal/cli/transfer`.

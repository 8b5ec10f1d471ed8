# sync-planted-env-is-uploaded

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** An agent made the shard `.env`. The person filled in that ignored file, and it was sent.

**Cause.** Git was asked only about files without a base.

**Fix.** A file whose shard came while git ignored the name is a conflict at its first change, or at its removal. Once the person has settled that, it is synced like any other.

**Test.** `TestAShardDoesNotGetAnIgnoredFileSent`, in `internal/cli/mirror`.

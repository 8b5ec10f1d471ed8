# merged-read-looks-stale

Status: fixed.

**Found by** the independent test of merges on three nodes, by a model.

**How it showed.** `GET /v1/session` said `stale` as soon as anybody had written a declared shard, even the session itself by a merge. Its next commit was accepted all the same.
A launcher that interrupts an agent on that word, as the manual suggests, would have stopped every agent of a busy board.

**Cause.** The answer compared versions, and knew nothing of declarations.

**Fix.** A declared shard that has moved is compared as for a commit. Its read is called stale only if no commit could pass. A session that has only read a list is thus not warned when an entry changes, since its merge would be accepted.

**Siblings.** `readgate session` shows the same standing. `why` and `outdated` say that an input has changed, which is still true.

**Tests.** `TestALauncherIsToldOfADeclaredReadOnlyOnceNoCommitCanPass` in `internal/server/httpapi`.

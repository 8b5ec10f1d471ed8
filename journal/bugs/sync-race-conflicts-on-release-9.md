# sync-race-conflicts-on-release-9

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model. The fix of [sync-resends-after-lost-answer](sync-resends-after-lost-answer.md) caused it, and no release has it.

**How it showed.** On nodes of release 9, an agent appended to a shard every 50 ms while a person edited its first line. 11 of 60 edits ended in a lasting conflict.

**Cause.** Those nodes do not merge, so a commit that loses a race gets 412. Its change stayed on record as being on its way, and they have no history that could clear it.

**Fix.** A refusal ends that record. It stays if an earlier commit got no answer, or if the history shows a later version by a sync, which may be a proxy's first copy.

**Cost.** One request for the history after each refusal. A node of release 9 cannot show a proxy's first copy, so there that change can be made twice, as by release 9's own sync.

**Test.** `TestARefusedCommitCastsNoDoubt`, in `internal/cli/mirror`.

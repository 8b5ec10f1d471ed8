# leaders-rejection-is-no-read

Status: fixed.

**Found by** the independent check of a record of clients' requests under faults, by a model.

**How it showed.** A write named a wrong `version` just as another of its session's reads went stale. The 409 showed the right version, but that was no read: 53 of 66 later commits passed after the shard was deleted.

**Cause.** The leader completed the rejection itself, and that path recorded nothing.

**Fix.** A rejection that tells such a version is not left to the leader. It comes back to the gateway, which judges it again.

**Cost.** One more round for that rejection.

**Test.** `TestTheVersionThatTheLeadersRejectionNamesIsARead`.

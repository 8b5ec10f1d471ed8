# trim-never-passes-beside-other-work

Status: open.

**Found by** the independent test of the last fixes to merges, by a model.

**How it showed.** An agent fetched a declared log and sent its last five lines. After each refusal it was reset, or in scope `commit` it committed another shard. All 30 attempts got `unread_target`. Release 9 passes the first, and so also loses entries by mistake.

**Cause.** The guard against omissions lets a trim pass after one warning and a fetch. It [counts the warnings](trim-of-busy-shard-never-passes.md) in the session's read, which a reset ends, and so does an accept in scope `commit`.

**Not tried.** To keep the count beyond the read. After a reset that would let a new agent's first slip pass on its predecessor's warning.

**Test.** `TestATrimPassesThoughItsSessionIsResetBeforeEachAttempt`, which is marked.

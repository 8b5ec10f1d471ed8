# late-verdict-backdates-fetch

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** A GET that was caught by a failover or a pause excused a stale PUT that had been sent up to 2 s before its answer, in 20 rounds of 20.

**Cause.** The 50 ms after which an answer is recorded again were counted from when the gateway heard the verdict, however late that was.

**Fix.** They are counted from when the read was first submitted. The script now shows 0 of 92.

**Siblings.** The second record can be delayed in the same way. It is repeated if its round took 50 ms longer than the one before. Repeating it until one is quick would never end on slow disks.

**Cost.** A read whose round takes over 50 ms takes a second round, so on slow disks every read takes two. That has [since been narrowed](../second-records.md).

**Test.** `TestAnswerIsOverdueIfItsVerdictWasLate` in `internal/node`.

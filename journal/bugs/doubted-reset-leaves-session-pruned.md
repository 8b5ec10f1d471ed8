# doubted-reset-leaves-session-pruned

Status: open.

**Found by** the independent test of the last fixes about resets, by a model. `6f358d0` does not have it.

**How it showed.** An agent passed `--max-reads`, its launcher's reset got 204, and the next agent's commit got 410. That was 9 times of 36 when all nodes had been killed just after the last read,
and 3 of 19 with no fault, on links of 20 to 26 ms each way. A reset after `/readyz`, or 200 ms later, was sound. Nothing wrong is accepted, and a second reset mends it.

**Cause.** A reset ends no read that may have come after it. A pruned session has lost such a read, so it must stay pruned. In both cases the reset's span of doubt begins before the last read:
the time for which all nodes were down is not known, and a slow link hides how the leader's clock stands.

**What is left to try.** Neither was built: it was found after the last change of behaviour.
- Answer such a reset with 503, so that the launcher repeats it. But if the launcher has not waited for the answer, the repeat ends the next agent's reads, and a stale commit can pass.
- Date requests more exactly after a restart of all nodes. That would leave the slow links.

**Test.** `TestAResetJustAfterAllHaveRestartedMendsAPrunedSession` in `internal/node`, which is expected to fail.

# doubted-reset-leaves-session-pruned

Status: fixed.

**Found by** the independent test of the last fixes about resets, by a model. `6f358d0` does not have it.

**How it showed.** An agent passed `--max-reads`, its launcher's reset got 204, and the next agent's commit got 410. That was 9 times of 36 when all nodes had been killed just after the last read,
and 3 of 19 with no fault, on links of 20 to 26 ms each way. A reset after `/readyz`, or 200 ms later, was sound. Nothing wrong is accepted, and a second reset mends it.

**Cause.** A reset ends no read that may have come after it. A pruned session recorded no reads, so it had lost such a read, and had to stay pruned. In both cases the reset's span of doubt begins before the last read:
the time for which all nodes were down is not known, and a slow link hides how the leader's clock stands.

**Fix.** A pruned session goes on recording reads. It keeps the newest 128, and the position of the newest that it has dropped. A reset that arrived after that position mends it, and the later reads count.
Any other reset gets 410 and changes nothing. If the session drops a read between a reset's judgement and its position, the gateway finds that out afterwards, and answers 410 too.

**A wrong guess.** This file first said that a pruned session must have lost the read. It had only because `State.Read` threw the read away.

**Not chosen.**
- Answer 503. That asks for a blind repeat, and if the launcher has not waited for the answer, the repeat ends the next agent's reads.
- Keep as many reads as `--max-reads`. A pruned session is written whole at each checkpoint, and cannot be unloaded.
- Date requests more exactly after a restart of all nodes. That would leave the slow links.

**What is left.** A replica that stored the session in format 6 has none of its reads, while one that applies the same log entries after the upgrade has them. A reset in doubt across the upgrade can mend only the second. Commits may then get 410 until the next reset.

**Tests.** `TestAResetInDoubtMendsAPrunedSessionOrSaysThatItCannot`, `TestAResetThatIsOvertakenByTooManyReadsDoesNotSayDone` and `TestAResetJustAfterAllHaveRestartedMendsAPrunedSession` in `internal/node`.

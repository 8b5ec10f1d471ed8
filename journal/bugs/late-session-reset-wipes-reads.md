# late-session-reset-wipes-reads

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** `readgate session reset` waited at a paused node, and was run again at another. The next agent read a budget, which then changed. The node resumed, and the agent's stale plan was accepted, 12 times of 12.

**Cause.** The route dated the reset by the time at which its handler ran. It is [late-reset-wipes-reads](late-reset-wipes-reads.md) again, by a route that was added later.

**Fix.** The router keeps each request's first byte, its barrier and its connection's quiet time, and the reset gets all three, as a launcher's does. See [late-operators](../late-operators.md).

**Siblings.** A proxy's repeat of a reset that had succeeded ended the next agent's reads too. The command now sends a key.

**Tried, or not built.** Having the command look at the session first, as `rm` does, would bring the bug back: the look would wait at the paused node, and the reset that followed would be new.

**Tests.** `TestAnOperatorsResetEndsNoReadThatWasMadeAfterItsFirstByte` in `internal/cli/transfer`, and `TestALateCopyOfASessionsResetEndsNoLaterRead` in `cmd/readgate`.

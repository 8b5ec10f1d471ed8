# simulated-edit-differs

Status: fixed.

**Found by** the simulation: seed 1820 at `2b98b97`.

**How it showed.** A session was sent a version of 1,565 bytes, and edited it. The shard then had 1,524 bytes, and the agent expected 1,514. By length, that is the same edit of the version before, which had 1,555.

**Cause.** The simulated agent was wrong. The trace shows that version being sent to it 32 ms before its commit, and the shard's new length is that version's less the 41 bytes that the edit removes.
`If-None-Match: *` gets 200 and the content if the session was never sent that version. `askIfExists` was the agent's only fetch whose answer it did not remember, so it predicted from older text. The trace has no headers, so that last step is by elimination.

**Fix.** The agent remembers that answer unless it is a 304.

**Test.** The simulation.

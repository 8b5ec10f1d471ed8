# simulated-edit-differs

Status: open.

**Found by** the simulation: seed 1820 at `2b98b97`.

**How it showed.** A session was sent a version of 1,565 bytes, and edited it. The shard then had 1,524 bytes, and the agent expected 1,514. By length, that is the same edit of the version before, which had 1,555.

**Likely cause**, inferred without the request's headers. `If-None-Match: *` gets 200 and the content if the session was never sent that version. The simulated agent's `askIfExists` does not remember such an answer, so it predicts from older text.

**Not tried.** Have the agent remember that answer unless it is a 304.

**Test.** None yet, but for that seed on that commit.

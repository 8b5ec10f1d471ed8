# stall-dates-commit-before-last-accept

Status: fixed.

**Found by** a test that failed once on a very loaded machine: a session's PUT of 1 MiB was rejected for its own PUT before it.

**How it showed.** An agent gets an accept, the node stalls, and the agent's next write of that shard comes in two packets. Twenty tries of each, on one real node:

| stall | release 8 | with joined packets trusted for only 30 ms | now |
|---|---|---|---|
| 60 ms | 0 rejected | 20 | 0 |
| 200 ms | 20 | 20 | 0 |

**Cause.** Packets that were joined in a stall are dated from the last poll before it. A quiet node polls only every 20 ms, so that poll came before the accept, and the two commits looked parallel.

**Fix.** A quiet node polls just before each answer. Nothing is guessed: what that poll has not seen came after it.

**What remains.** A busy node makes no extra poll, since it has one at every beat. A stall that begins between an accept and the next beat can still cost that session one attempt.

**Test.** `TestNothingIsDatedBeforeAPollThatWasAskedFor` in `internal/net/socket`.

# token-waits-are-unbounded

Status: fixed.

**Found by** reading [the entry on coming back](../coming-back.md), and shown on real processes, both by a model.

**How it showed.** With no majority, 15,000 agents with an issued token took a node with `--memory 256MiB` to 447 MiB. Each waited for the table of tokens until its deadline.

**Cause.** A request is charged once its sender is known. Until then it keeps a goroutine, a parser and its connection, and nothing counted those.

**Fix.** Such waits have an eighth of the memory, and a third of the connections. Past that the oldest is cut short (`edge/stranger.go`). It gets 503 within a second, and is told to come back after 1 to 4 s.
The same bound covers waits for an issuer, for the cluster's naming and for a quarantine.

**What lost.** To refuse the newest would let a flood of unknown tokens shut out every new token. The first build refused at once, and a flood that ignored `Retry-After` then made five times as many requests as before.

**Result.** In three runs each on two idle cores, 12,000 agents took the node to 398–410 MiB before, and 153–186 after.
On a machine at a load of 190, 15,000 took an earlier build of the fix to 303 and 354 MiB: a wait that has been cut keeps its stack until it runs.

**Cost.** An agent whose wait was cut comes back up to 4 s after the outage has ended. With `--memory 1GiB` that begins at 3,000 waiting requests.

**Test.** `TestFewRequestsWaitForTokensInAnOutage` in `internal/server/httpapi`, which failed before.

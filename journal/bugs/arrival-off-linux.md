# arrival-off-linux

Status: open.

**Found by** a model that read the manual's caveats against the promises.

**How it shows.** A commit lies unread in a socket, as while its node is paused. Its session fetches the shard meanwhile. The commit then counts as later than that fetch, against rule 11, so a blind or stale write is accepted.
It was shown with pipes, which take the same path as sockets on macOS. Nothing was run on macOS.

**Cause.** Only the poller for Linux learns when bytes came. Elsewhere `dateRequest` in `internal/server/http1` takes the time at which it reads them.

**What is left to try.** Date a request from the start of any stall that ended just before it was read, or from the last poll that found its socket empty. Neither was built, since no such system was at hand to test it on.
Dating from the connection's last answer needs no poller, but has no date for a new connection, and would reject an agent that fetches on one connection and commits on another.

**What a user can do.** Run nodes on Linux. Elsewhere, do not fetch while a commit of the same session is unanswered.

**Test.** `TestACommitThatLayInAnUndatedSocketArrivesWithItsFirstByte` in `internal/server/httpapi` is marked as expected to fail.

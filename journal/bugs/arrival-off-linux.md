# arrival-off-linux

Status: fixed.

**Found by** a model that read the manual's caveats against the promises.

**How it shows.** A commit lies unread in a socket, as while its node is paused. Its session fetches the shard meanwhile. The commit then counts as later than that fetch, against rule 11, so a blind or stale write is accepted.
It was shown with pipes, which take the same path as sockets on macOS. Nothing was run on macOS.

**Cause.** Only the poller for Linux learnt when bytes came. Elsewhere `dateRequest` in `internal/server/http1` took the time at which it read them.

**Fix.** Off Linux, `socket.Polled` polls the listener and all connections every 5 ms. Input that is read within 20 ms of a poll that found its socket empty is dated when it is read. Any other is dated from that poll.
A new connection starts from the last poll that found the listener's queue empty. It also reports a stall, after which commits with keys wait 100 ms for their first copies to be read.

The code needs only `poll`, so it runs on Linux too. We built three nodes with it there, and paused one with a blind write in its socket. That write was accepted 20 times of 20 with the old dating, and never with the new.
None of 500 honest writes was refused. For macOS it has only been vetted.

**What lost.** Dating from the connection's last answer has no date for a new connection, and would reject an agent that fetches on one connection and commits on another.

**Cost.** Off Linux, 200 polls a second of every connection. If the node is held up for over 15 ms, a commit that closely follows its fetch may be rejected needlessly.

**Tests.** `TestACommitThatLayInAnUndatedSocketArrivesWithItsFirstByte` in `internal/server/httpapi` fails without the fix. It now uses real sockets, since a pipe cannot be polled.
`TestPolledDatesNoInputFromBeforeItsSocketWasSeenEmpty` is in `internal/net/socket`.

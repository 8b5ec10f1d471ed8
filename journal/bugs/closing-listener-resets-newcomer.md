# closing-listener-resets-newcomer

Status: fixed.

**Found by** `TestARollingRestartLosesNoRequest`, which lost one request of 21,484, once. One of 50 further runs did too, by a reset of the connection. That fits this cause, and does not prove it.

**Cause.** A stopping node accepts all that is queued, and then closes its listener. The kernel went on completing handshakes in between, and reset those connections at the close.
Their clients had sent their requests. Proofs by close make new connections common, and a busy host makes the gap long.

**Fix.** The listener first gets a socket filter that drops each SYN. A client that meets it waits a second for its own retransmission, and is then refused with nothing sent.
Over a real link, a handshake that has begun and not ended is still lost.

**Test.** `TestNoConnectionIsMadeBetweenAListenersLastAcceptAndItsClose` in `internal/net/socket`.

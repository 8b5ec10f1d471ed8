# tls-close-is-no-hang-up

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** Python's asyncio ends TLS with `close_notify` and keeps the socket open. A GET that it had given up on replaced a stale read, and a PUT without a key was applied 1.5 s later, 3 times of 3.

**Cause.** A hang-up was only the end of the TCP stream.

**Fix.** Under TLS the look for a hang-up also reads what has come, and the end of that stream counts. The script now gets 409 and 404, 3 times of 3.

**Tried, or not built.** Looking at a record's header would need no decryption, but in TLS 1.3 the alert has the same type and length as a blank line.

**Siblings.** Operators' routes still see only the end of TCP, since their handlers ask from other goroutines. Readgate's own commands close both.

**Cost.** A read of the TLS stream for each look, with a system call only if the socket has input.

**Test.** `TestEndOfTLSIsAHangUp` in `internal/server/httpapi`.

# own-commit-rejects-after-pause

Status: fixed.

**Found by** a model that followed up an independent test's lead, on real processes.

**How it showed.** While a follower was paused, an agent wrote a shard at the leader, and then sent its next write to that follower. It got 409 against its own commit, 6 times of 6, if its connection had ever carried a request in several packets. Otherwise it got 200, 6 times of 6.

**Cause.** The kernel's stamp is exact only for one packet, and the node compared the whole connection's packets with its reads. After one long upload they never matched again, so each request in a stall was dated at the stall's start. That could only reject.

**Fix.** The node notes the kernel's count whenever it has read all that has come. It now shows 0 of 6.

**What it leaves.** A request that itself comes in two packets during the stall is still dated at its start, and got 409 6 times of 6. The kernel keeps only the second packet's time, so the first may have come before the other commit, and rule 12 then demands the rejection. Each of those agents got through by reading again.

**Cost.** One more system call for each read of a socket. It is [now made](../system-calls.md) only after a long request, and in a stall.

**Test.** `TestOnePacketThatWaitsInAStalledProcessIsDatedExactly` in `internal/net/socket`.

# paused-node-stale-write

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** A stale PUT lay in the socket of a paused node while its agent read again elsewhere, or its launcher reset the session. On resuming, the node accepted it and overwrote a teammate, 4 times of 4 in each of three stories.

**Cause.** A commit was dated when the process read it. Its barrier then came back promptly, so the node saw no doubt.

**Fix.** A request is dated by the kernel's stamp, or by the poller's last look if that was over 100 ms before the stamp and the request may have come in several packets. The commit is judged by the whole span from there, and a rejection is stored under its key. See [dating](../dating.md). The script now shows 0 of 12.

**Tried, or not built.** The kernel's stamp alone will not do: it joins packets, and keeps the time of the last.

**Siblings.** Connections that wait in the listener's queue get the listener's last look. A span that begins too early could let a read permit a write after a reset or an accept in scope `commit` had ended it, so in doubt such a read permits nothing.

**Cost.** An agent that reads elsewhere during a stall and then commits at the stalled node may be rejected, once or twice. An idle poller wakes every 20 ms. Only Linux has the stamps.

**Test.** `TestBytesThatWaitInAStalledProcessAreDatedByTheFirstOfThem` in `internal/net/socket`; `TestCommitThatWaitedUnseenIsJudgedByItsFirstByte` and `TestReadThatEndedWhileACommitWaitedUnseenPermitsItNothing` in `internal/node`.

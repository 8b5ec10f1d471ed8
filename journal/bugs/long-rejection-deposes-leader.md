# long-rejection-deposes-leader

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** The members' links carried 100 Mbit/s, and a session had 9,900 stale reads with random names of 512 bytes. Its one commit cost 2 to 7 terms, and all other agents stopped for 1.6 to 4.1 s at a time until the 409 got through. With 500 stale reads there was no election. Nothing was lost, and no answer was wrong.

**Cause.** By the code, the rejection is one entry of about 4 MB. Heartbeats wait behind it on the control lane, and a follower counts only a whole frame as its leader's word, so it stands after 300 ms. The gateway then sends the same operation to the next leader.

**The list cannot be shorter.** A rejection names every stale read, a repeat of its key gets the same list, and the list is compressed already.
It cannot be worked out again later, since the versions and their writers move on. One that would fit in no frame is [refused](oversized-rejection-stops-log.md).

**An attempt that failed**, in `cef66d8`. While an entry with one operation of 256 KiB or more was in flight, the leader sent each heartbeat on the query lane too.
It did so for 2 s at most, so that a stuck control lane would still depose it; only to a follower that had answered in the last 150 ms, so that a deaf leader would fall silent; and not to one that Raft was probing, which is sent the entry again for each answer.

The marked test's elections went away. We then ran three real processes, each in a network namespace that sent 100 Mbit/s, on three cores between them. A session had 9,900 stale reads, and another agent committed every 10 ms.

| | before | with the attempt |
|---|---|---|
| new terms for one rejection, in 6 runs | 1 to 15 | 0 |
| time until the 409 | 3.7 to 10.8 s, and once four 503s in 15 s | 2.1 to 3.5 s |
| the other agent's longest wait | 0.45 to 1.24 s | 0.72 to 0.86 s |
| its wait after the leader froze, 0.45 to 0.55 s into the entry, in 5 runs | 0.05 to 0.26 s | 1.0 to 1.5 s in 4, and under 0.35 s in 1 |

The last row breaks the promised 0.7 s, so the attempt was taken out. The likely cause, which we did not confirm, is that the frozen leader's kernel still delivers the entry to one follower. That restarts its timeout, and once elected it must send the 4 MB to the other.
The row flatters the present code, which has deposed that leader by then; a later leader's loss may cost it as much, and a killed leader once cost it 0.71 s. But the attempt gains other agents little, since the log waits for the entry either way.

**Fix.** A list of over 32 KiB of names is staged as a blob on the session's replicas, and the log has only its ID. [Long rejections](../long-rejections.md) has the options and the figures.

Nothing shows that this caused the election in [KB24](KB24.md).

**Test.** `TestALongRejectionOnSlowLinksDeposesNoLeader` in `internal/node`, which failed before. It has 1,000 stale reads and links of 512 KiB/s.

# long-rejection-deposes-leader

Status: open.

**Found by** an independent test on real processes, by a model.

**How it showed.** The members' links carried 100 Mbit/s, and a session had 9,900 stale reads with random names of 512 bytes. Its one commit cost 2 to 7 terms, and all other agents stopped for 1.6 to 4.1 s at a time until the 409 got through. With 500 stale reads there was no election. Nothing was lost, and no answer was wrong.

**Cause.** By the code, the rejection is one entry of about 4 MB. Heartbeats wait behind it on the control lane, and a follower counts only a whole frame as its leader's word, so it stands after 300 ms. The gateway then sends the same operation to the next leader.

**What is left to try.** Neither of these has been built, since each changes how every failure of a leader is noticed.
- Send heartbeats on a lane of their own. A leader whose control lane alone is stuck would then keep its office while nothing commits, so that needs a check of its own.
- Count the bytes of an unfinished frame as the leader's word. The transport reports only whole frames, and the leader's own check of its majority would need the same allowance.

Nothing shows that this caused the election in [KB24](KB24.md).

**Test.** `TestALongRejectionOnSlowLinksDeposesNoLeader` in `internal/node`, which is expected to fail. It has 1,000 stale reads and links of 512 KiB/s.

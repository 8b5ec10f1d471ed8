# clock-step-misdates-commit

Status: fixed.

**Found by** the independent trace of failing seeds, by a model.

**How it showed.** The wall clock was stepped ahead, a stale PUT waited in a paused node, and the clock was put right. The PUT was dated at the end of the pause, and overwrote two acknowledged writes, 12 times of 12.

**Cause.** A packet's stamp is on the wall clock. The test for a step compared the two clocks since the poller's start, and not since its last look, so steps that cancelled out were not seen.

**Fix.** The test is gone. After a stall a stamp is believed only if it is no more than 10 ms younger than TCP's own `tcpi_last_data_recv` says, whose clock nobody can set. That comes with the call that counts the packets.
A node whose clock was stepped once also believes stamps again, where it dated early until its restart.

**What lost.** The finder tried comparing the clocks at each poll. That misses two steps within one pause.

**Siblings.** A reset is dated by polls, which are on the monotonic clock.

**Tests.** `TestAStampFromAClockThatWasAheadDatesNoInputLate` in `internal/net/socket`. The simulation now puts half of its wrong clocks right again.

# late-marks-stand-still

Status: fixed.

**Found by** CI: `TestForgivenReadsRejectNobodyBesideANodeThatIsOnlyStarved` failed by chance, in 24 of 200 runs. It was never released.

**How it showed.** Beside a node that took 600 ms to get through its sockets, a commit with replaced reads waited its full second, and was rejected without a ground. The node's mark lagged by 1.05 to 1.35 s.

**Cause.** A node puts its mark on the leader's clock by the summaries that it had *before* the mark's time. It kept the last 16. While commits wait for marks, a summary can come every 2 to 4 ms, so those covered 32 to 64 ms.
A node that lagged by more had none to go by, and its mark stood still. The commits then waited longer, which kept the summaries coming. So the mark failed just when a cluster was busy and late.

A second cause was found by reading. A node that the leader calls first reads its sockets, for up to 150 ms. That is also the time after which the leader counts it as out, so a starved node was out for one round trip.

**Fix.** The node keeps the summaries of four seconds, and takes the 16 before the time in question. It answers a call within 75 ms.
To carry the best bound forward would have been simpler. But it would stay too high for hours after the leader's clock had stood still.

**Tests.** `TestAMarkThatLagsIsPlacedHoweverOftenSummariesCome` and `TestStarvedNodeThatStillReportsRejectsNobodyAtAnyMoment`. The test that found it is unchanged, and passed 180 of 180 runs.

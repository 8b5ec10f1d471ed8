# A partition that is out of reach is polled without rest

Status: fixed.

**Found by** a profile of seed 37 of `ace0ee1`, which seemed to hang.

**How it showed.** No node had a whole replica of one partition. Each request for it asked all three in turn, paused for 5 ms, and asked again until its time was up. That was over half of the run's work then. No answer was wrong.

**Cause.** The pause suited a replica that is a moment behind, and never grew.

**Fix.** After 80 ms it is a sixteenth of the pauses so far, up to 30 ms. A wait of 3 s takes under 150 rounds, where it took 601.

**Test.** `TestAPartitionThatStaysOutOfReachIsAskedForLessOften` in `internal/replica`.

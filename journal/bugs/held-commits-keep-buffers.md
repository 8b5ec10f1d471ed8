# held-commits-keep-buffers

Status: fixed.

**Found by** the model that fixed [patient-holds-fill-node](patient-holds-fill-node.md), by reading. Another model showed it on real processes.

**How it showed.** 120 agents wrote one shard of 1 MiB, with turns and `--memory 256MiB`. They got 37 refusals with 429. Of five PUTs of other shards, one got 429 and one took 3.1 s.

**Cause.** A commit that is held for a turn keeps its body. The bound on holds counted only bodies of up to 64 KiB.

**Fix.** Holds may have half of the buffers too. In the same run nobody got 429, and the other PUTs took 0.1 s. In three runs each on idle cores, the writers got 90 to 102 such refusals before, and none after.

**What failed.** In simulated time, 45 writers of 1 MiB with patience did not show it.

**Cost.** Large writers past that bound get no hold, and so make more attempts in vain.

**Test.** `TestHoldsForTurnsLeaveBuffersToOthers` in `internal/gateway/admission`.

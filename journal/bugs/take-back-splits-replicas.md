# take-back-splits-replicas

Status: fixed.

**Found by** seed 5200519 of the simulation, and traced by a model.

**How it showed.** An agent fetched, appended and fetched again. One node restarted, and the first fetch was taken back. The other two then asked that session for proofs, and the restarted one did not, 8 times of 8.

**Cause.** Only an ended record still rested on that fetch. Those are not stored, but finding one withdrew the offer and set `takenBack`, which are.

**Fix.** An ended record withdraws only a closed offer, which is not stored either. The script shows 0 of 4.
It waits for `finalize`, since release 9's replicas mostly do have the ended record, and ours would then differ from them more often than they do from each other.

**Tried, or not built.** Setting both at every take-back is stricter. But a client that resets its connections after a commit would then be asked for proofs that it never gives, and be rejected for good.

**Siblings.** A cancellation did the same. And a replica that skipped old decisions in scope `commit` skipped the version that they named. It now keeps that. This one was found by reading, and has no test of its own.

**Test.** `TestAnUndoneFetchChangesTheSameOnAReplicaThatHasRestarted` and `TestNothingThatIsNotStoredChangesWhatIs` in `internal/core/session`. The simulation compares `takenBack` and the forgiven reads, and seeds find the plant `ended-read-changes-stored`.

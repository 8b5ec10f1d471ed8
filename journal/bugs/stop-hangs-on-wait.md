# stop-hangs-on-wait

Status: fixed.

**Found by** the independent test of nodes under strain, by a model.

**How it showed.** A node without a majority did not stop on SIGTERM while an agent had `GET /v1/session?wait=300` open. An open `why` held it for 25 s.

**Cause.** The last look at the session had the whole wait as its deadline, and waited for a leader. The operators' routes ran on contexts that nothing could end.

**Fix.** Each look has no more time than any request, which came with the fix for [wait-unadmitted](wait-unadmitted.md). An operator's request is ended once the node has been stopping for its drain and one `--timeout`.

**Siblings.** Streams ended at the start of the drain already.

**Cost.** An operator's request that needs longer than that on a stopping node gets 503.

**Test.** `TestNoWaitKeepsANodeWithoutAMajorityFromStopping` in `internal/server/httpapi`. Without the fixes the stop took five minutes of its clock.

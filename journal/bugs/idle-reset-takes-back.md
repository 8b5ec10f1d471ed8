# idle-reset-takes-back

Status: fixed.

**Found by** a model's review of `42a5c23`.

**How it showed.** Honest agents that moved between nodes, and closed idle connections with a reset, were rejected needlessly. In the workload `resetters` that was a quarter of all attempts.

**Cause.** Any reset within 25 s of an answer took it back. An agent that stays on one connection ends that doubt with its next request. One that moves does not.

**Fix.** A reset takes back a small answer only within 1 s, and after a take-back the session's fetches ask for proof. [The decision](../delivery.md) has the figures.

**Cost.** A first fetch that lies unread for over a second, and is then dropped, permits a write.

**Tests.** `TestResetOfAnIdleConnectionTakesBackOnlyADownload` in `internal/server/httpapi`, and `rule04-proof-of-delivery.txt` in `internal/gateway/testdata`.

# wait-unadmitted

Status: fixed.

**Found by** the independent test under strain, by a model.

**How it showed.** One session with 9,000 stale reads asked for `GET /v1/session?wait` on 1,000 connections. No request got 429. The slowest answers took about 40 s, a node with
`--memory 1GiB` reached 1.5 to 1.8 GB, and it lost the lead. Without `?wait` the same load did no harm.

**Cause.** A wait may outlast a request's deadline, so its context was made afresh, and that left out the admission pass. A missing pass admits everything. The polls between two looks
were not charged either, and a look went on past its deadline while its replicas were local.

**Fix.** A wait is now a series of ordinary looks. Each carries the request's pass and has at most `--timeout`. Each poll takes its turn in the same queues, and the request holds no work in between.
A poll that is refused is skipped. A look stops at its deadline.

**A sibling, also fixed.** A request that waits keeps its 32 KiB of the room for requests, for up to 300 s. So 2,048 waits under different sessions made a small node answer 429 to everyone else.
Waits now count among the requests that wait for their clients, which share half of that room. Past it the oldest wait gets 429. Answering it 200 early was rejected: its client would ask again
at once, and evict the next.

The other contexts that are made afresh on a request's path are those of operators' routes, which are charged only for memory, and of a slow upload's view (slow-upload-copies-reads).

**Cost.** A wait can now get 429. On an overloaded node it notices a stale read later than 0.2 s.

**Result.** The same load: 234 MiB resident, 366 answers of 200 and the rest 429, the slowest after 2.2 s, and no election.

**Tests.** `TestAWaitIsAdmittedLikeAnyLookAtASession` and `TestWaitsLeaveRoomForOtherRequests` in `internal/server/httpapi`, and `TestAwaitDoomLooksOnlyInItsTurnAndRestsBetween` in `internal/gateway`.

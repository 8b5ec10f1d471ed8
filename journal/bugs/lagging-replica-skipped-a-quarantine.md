# A replica that lagged let a session out of the quarantine

Status: fixed.

A session whose first event is placed in a quarantine stays pruned once that is lifted. A heartbeat can bring a node the map of the lift before the log brings its replicas that event.
Such a replica then shows a new session, in a cluster with no quarantine. [The cache of sessions](../hot-record.md) opened two ways from there to a wrong accept.

- **A past.** The quick path for empty pasts refused this case, but its caller then went on to the general path, which gave the same empty past. The gateway applied its own events to that, and it does not know which were placed in a quarantine.
  Now neither path gives the past of a session that has had no event, in a cluster that has a floor. `TestKeptViewIsPrunedByAReadInTheQuarantine` failed ten times of ten.
- **A view from a moment ago.** On a miss the local replica was tried if it had come within 20 ms of the commit's arrival, and so perhaps not as far as the map. The leader catches a read that such a view lacks, but not the bare receipt that stands for any other answer.
  Such a view is now used only if it shows an event since the floor. The test is `TestAReplicaThatIsAMomentBehindMissesNoAnswerInTheQuarantine`.

Both were found by listing all that changes a view without an event of its session. The first test passed at first, because its reads took so long that the replica knew it was lagging. The second passed until its commits were sent without waiting for the lift's own answer.

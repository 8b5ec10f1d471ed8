# feed-refusal-forgotten-at-lift

Status: fixed.

**Found by** the independent test of backups, by a model.

**How it showed.** After a restore, one session got 410 from the feed and another was shown as pruned. Once the quarantine was lifted, both committed on reads that the backup did not have.

**Cause.** A session stays pruned only if an event has stored it. Reads and commits made one. The feed's refusals, a look at the session, MCP's handshake, any 400 and the source of a fork did not.

**Fix.** In a quarantine, the step that admits every request stores its session first, so no route can forget to. A fork or a join stores its source.
If that cannot be logged, the answer is a 429 or a 503, and the agent sends the request again.

**Cost.** In a quarantine, a session's first request at each node takes one more round of Raft. Otherwise it costs a look at the cluster's map.

**Test.** `TestTheQuarantineRemembersEverySessionThatItHasAnswered`.

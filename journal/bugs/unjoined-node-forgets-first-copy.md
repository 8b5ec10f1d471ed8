# unjoined-node-forgets-first-copy

Status: open.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** A new node listened for agents, and had never reached its peers. A stale keyed PUT got 503 there. Its retry at a member, after a fetch, overwrote a teammate's commit, 3 times of 3.

**Cause.** No member knows that the node exists, so none asks it or misses it. They get the same bytes as if [the first copy had reached no node](commit-delayed-in-network.md).

**Weighed, and not built.** The node could refuse agents' connections until it is in a map. A library then sends the same retry, which passes just the same.
It could answer commits with a status that no library retries. That would stop the stale retry, but fail honest agents for the first second of every join, and the key would have had two answers. That is the one fix left to try.

**Test.** `TestRetryIsDatedByAFirstCopyAtANodeThatHasYetToJoin` in `internal/node` marks it.

# part-query-writes-whole-shard

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** `PUT /v1/shards/x?section=Risks` replaced the whole shard with one section, and such a DELETE deleted all of it. `DELETE /v1/session?only=a` ended all reads.

**Cause.** The table of requests that mean something else had other stores' words for a partial write, and not our own. A reset guarded only the word `keep`.

**Fix.** A part's question on a write gets 400. So does any query or body on a reset by DELETE, but for the session's name and an empty JSON value.

**Cost.** A launcher that adds a parameter of its own to a reset must leave it out.

**Test.** `TestAWriteThatAsksForSomethingElseIsRefusedWithTheCause` and `TestAResetKeepsOnlyWhatAPostNames`.

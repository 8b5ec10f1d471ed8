# late-answer-hides-sub-agent

Status: fixed.

**Found by** the independent check of a record against the promises, by a model.

**How it showed.** Two sub-agents of one session fetched the same version of a shard. The network held the first answer back for two or three seconds, and then delivered it.
Both wrote the shard by MCP with no `version`, both were accepted, and one update was lost. It happened to three sessions in 594,000 requests, each time while a node's answers were being dropped.

**Cause.** One flag said both that a fetch permits a write and that it counts as one of two. A take-back clears the flag, which is the safe side for the first meaning and the unsafe side for the second.
A stalled or broken write and a reset whose arrival is in doubt clear it too.

**Fix.** A record whose help is ended in any of those ways is marked as doubted, and still pairs with another fetch of its version. The mark is stored, and only by sessions that have one.

**Not chosen.** Pairing a fetch with any earlier read of its version needs no mark. But a HEAD and then a fetch would call for a `version`, though only one agent can have the text.
Counting cancelled reads was tried, and asked every agent that cancels and reads again for a `version`. A cancellation is the client's own word that it drops the answer, so those stay out.

**Cost.** An agent that fetches again after a real loss is asked for the `version` too.

**Tests.** The last case of `internal/gateway/testdata/sub-agents.txt`, and `TestAFetchInDoubtIsStillTheFirstOfTwoAfterARestart` in `internal/core/session`.

# status-silent-after-purge

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** `cluster status` straight after `rm --purge` named no node, as it does once the wipe is over, in 8 rounds of 9. Every node had the secret for 45 s more.

**Cause.** A node said that it was wiping only once its loop, which looks once a second, had begun to.

**Fix.** A node is wiping whenever the latest purge that it has heard of is not the last that it has finished. The purge tells all nodes before it is answered.
For those that miss that, a status first looks for the latest purge as of a barrier, and a survey passes it on to each node that it asks.

**Siblings.** A node that had restarted, or had been down, was silent in the same way. One that does not answer was not named at all, though it is the likeliest to have the content. It now is.

**What lost.** Telling alone misses a node that was away. Looking alone may take longer than a status can wait, which is 250 ms.

**Cost.** `GET /v1/cluster` takes a round to the leader, while there is one. No node knows whether one that is down had finished, so that is named after any purge, however long ago.

**Tests.** `TestANodeSaysThatItIsWipingFromThePurgeOnAndAfterARestart` in `internal/node`. `TestASurveyStraightAfterAPurgeNamesEveryNodeThoughOneIsDown` and `TestEveryNodeKnowsOfAPurgeOnceItHasBeenTold` in `internal/server/monitor`.

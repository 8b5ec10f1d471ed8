# nginx-check-outlasts-deadline

Status: open.

**Found by** the independent test of [the fix that gave nginx its checks](nginx-keeps-using-lost-node.md), by a model.

**How it shows.** Three nodes behind the shipped file lose their links to each other. In two runs, 16 and 15 of 70 reads took over 4 s to get their 503, and the slowest 5.8 s. Without the checks none of 75 did.
A client that gives up within 2 s ends its check too, so nginx does not leave a paused node out. With a timeout of 1 s, 69 of 205 commits timed out, in one run.

**Cause.** A request waits for its check, for about 2 s at most, before the node's own 3.8 s begin.

**No fix has been built.** These were weighed, by reasoning:

| option | why not |
|---|---|
| Undo the checks | A third of all requests would again fail while one node is cut off or paused, which is worse. |
| A timeout of 0.2 s, which would keep the promise | `/routez` waits for an election. So the loss of a leader would leave all nodes out, and nginx would then use all, the lost one too. |
| `mirror` in the place of `auth_request` | The agent's request would try the lost node beside its check, and its connection's next request would wait. |

**Left to try.** Have nginx tell the node how long the check took, and take that off the node's wait.

**Test.** `TestNginxHoldsNoRequestForACheck` in `internal/verify/faulttest` marks it.

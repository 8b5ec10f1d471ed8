# feed-livelock-on-slow-link

Status: fixed.

**Found by** the independent test of disks, by a model.

**How it showed.** A node on a link of 30 Mbit/s missed 6 MB of the log. After 60 s it had been sent 210 MiB, and had applied nothing.

**Cause.** Each member had 325 ms for a stretch of up to 2 MiB. Then all calls were forgotten and made again, and each answer queued behind the forgotten ones.

**Fix.** The calls for a stretch stay open, one for each member, and the first answer counts however late it is. A call that is late is [watched](../../internal/net/rpc/watch.go), and fails only if its answer cannot come:
- A probe follows it on its lane. If the peer is not working on the call, it fails it on that lane, behind any answer. So the failure counts only if the answer was lost.
- Another takes the control lane. After 2 s with no reply to those, the peer is gone.

After a large stretch has been slow, the feed also waits twice as long as that took before it asks a second member, who would only share the link.

**Options that lost,** on paper. Smaller stretches only move the limit. A timeout that doubles still throws answers away, and is long just when a cut has healed.
Counting the bytes that arrive cannot tell this answer from other traffic on a busy lane.

**Siblings.** Pages of a copy, bodies, and replicas' answers: see [copy-livelock-on-slow-link](copy-livelock-on-slow-link.md).

**Cost.** Two new kinds of message. The first slow stretch can still come from all three members. After one, a member that pauses is passed over later than the usual 25 ms.

**Test.** `TestANodeOnASlowLinkCatchesUpWithTheLog` in `internal/node` failed before. `TestAWatchedCallWaitsExactlyWhileItsAnswerCanCome` is in `internal/net/rpc`. In the report's script the node was ready after 2 s, and had been sent 7 MiB.

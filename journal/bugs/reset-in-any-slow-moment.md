# reset-in-any-slow-moment

Status: open.

**Found by** an independent test under faults, by a model.

**How it shows.** One node is paused. A session reads at another, and its reset then goes to the paused one. After the 204, that read still rejects the session's next commit.
In the test, a reset that came in two packets showed it, and one that came in a single packet did not.

**Cause.** The kernel keeps only the time of a request's last packet. So the reset's span begins with the stall, and rule 7 spares every read in the span.
The node has the same bytes and times if the first packet came before the read. That read is then the next agent's, and ending it could let a stale commit pass.

**What is left to try.** The same as for [seed-70916](seed-70916.md): answer 503 to a reset that spares a read only because its span is vague, and date its retry afresh. That was not built, since a retry is dated by its first copy.

**What a user can do.** Read again and commit again, or reset once more.

**Test.** `TestAResetAtAPausedNodeEndsEarlierReads` in `internal/verify/faulttest` is marked as expected to fail.

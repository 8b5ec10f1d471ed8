# oversized-rejection-stops-log

Status: fixed.

**Found by** a model, which read the code while it worked on [long-rejection-deposes-leader](long-rejection-deposes-leader.md).

**How it showed.** It takes a `--max-reads` of 60,000 or more, and long names that do not compress. At the default a rejection has at most 11 MB.
- On three real processes with `--max-reads 200000`, a session with 180,000 stale reads of random 512-byte names sent a keyed commit to a follower. It got 503 four times, and 10 s later that node still answered 503 to another agent. That was one run.
- In memory, with the frame limit lowered to 256 KiB and 1,000 stale reads, that follower answered 503 for the minute that we watched. When the commit went to the leader, all three nodes did, and there was no election. We have no such run on real processes.

No wrong answer was seen.

**Cause.** Nothing bounded a rejection, and a frame has at most 64 MiB. A follower's submission was dropped and queued again ahead of all others, and a keyed commit that has got 503 is pursued for ten minutes.
The leader's own submission crosses no link, so it became an entry that no follower could be sent, while the heartbeats kept the leader in office.

**Fix.** A commit whose rejection would be over 48 MiB, as stored, gets 410 `session_pruned`. That decides nothing, so reading again replaces no read, and the session needs a reset, as the answer says.

**Cost.** A rejection of 48 to 64 MiB might have got through before. One with more than 46,000 stale reads is compressed twice. The session is not shown as pruned.

**Test.** `TestOnlyARejectionThatFitsInAFrameIsOrdered` in `internal/gateway` checks the judgement alone, since a cluster takes minutes to reach that size.
With the fix, both cases with the lowered limit got 410, and every node went on serving. The run on real processes was not repeated.

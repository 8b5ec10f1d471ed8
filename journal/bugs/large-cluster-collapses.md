# large-cluster-collapses

Status: fixed.

**Found by** [four runs](../a-million-sessions.md) of the workload `million` on 120 servers. Release 7, which had no roll call, carried 59,000 attempts a second there.

**How it shows.** With both fixes below, every commit needs a canvass from about 12,000 attempts a second, and waits 220 ms for it. At about 20,000 the lead moves, and requests take seconds.

**Cause.** There were three loops. Two have been cut, and [the entry](../many-nodes-ask.md) has those: lateness led to calls to all, and marks and canvasses were two thirds of the leader's packets. The third is inferred from the metrics and the code.

1. A commit whose upload had to wait is told to every node if it is undecided after 250 ms, or after 50 ms while tallies are late. Each node keeps that for an hour, and flags it.
2. So each archive soon has tens of thousands of flags, and may be renewed only every few seconds. Meanwhile a mark has room for 32 new flags, and a node has none that counts while it has more. Marks lagged by 1 to 1.3 s.
3. Every commit then needs a canvass and takes longer, so more are told. The nodes sent 14,000 such messages a second.
4. By arithmetic, from about 1,300 told copies a second a declaration has no room either, and commits ask all. In the collapse the telling took 318 KB for each attempt.

| to try | what stands in the way |
|---|---|
| Do not tell of a copy that has since arrived whole. One that never waited is not told either. | If its node then dies, its retry is not dated. Today it is, so this accepts a plan that is now rejected. |
| Withdraw a told copy once it has its outcome. | It needs a message, and proof that no withdrawal ends a later copy. |
| A mark leaves out a heard copy while its witness's own mark stands. | A restart of the witness must bring the flag back before its new mark counts. The model has no heard copies yet. |

**Fix.** [The register](../register.md) withdraws a told copy, and keeps all flags at the leader. Archives and canvasses have gone.
That ends this loop. [Sixty servers](../sixty-servers.md) still give way past their capacity, for other causes, and 120 have not run again.

**Tests.** `TestSlowUploadsLeaveOtherCommitsTheirMarks` and `TestLatenessMakesNoCommitAskManyNodes` in `internal/node`.

[lateness-outlasts-its-cause](lateness-outlasts-its-cause.md) is the third loop on one machine.

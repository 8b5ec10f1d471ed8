# wandering-blind-writers-collapse

Status: fixed.

**Found by** the independent test of the core under faults, by a model.

**How it showed.** Six nodes, 1 ms apart, with no fault. 300 blind writers that each kept to one node made about 1,200 accepts a second. With each request on any node they made 120, and hundreds got 503.

**Cause.** A gateway judges a commit by its own copy of the session, which is out of date if the last commit went elsewhere. The leader sends such a rider back, and with it every rider behind it. So a round placed one or two in place of 64.

**Fix.** A commit that is about to join a running convoy first has the leader confirm its view, by the deferred judgement that turns already use. That takes the place of the barrier which it sent anyway. It then rides fenced, so a session's parallel commits no longer break a convoy either.
The same load then made 1,466 and 1,029 accepts a second, with no 503, in one run on a shared machine.

**A second cause.** With only that, the first test still failed in 3 runs of 12. A trace of the slow commits showed that all had first found their shard absent, on a replica that lagged. A commit chose between the convoy and the one-by-one queue before it had looked at its new base, and no convoy writes an absent shard.
It then waited in the queue, behind commits that each had to win a ticket against six convoys. So did all the writers that began a log together. The choice is now made once the bases are known.

**Not changed.** A convoy's ticket still belongs to its first rider's key. If that rider runs out of time, the shard waits for the lease. That takes a queue of 3.8 s.

**Cost.** One more round for a commit that joins a running convoy without having lost a race. The rates in docs/blind.md were not measured again.

**Test.** `TestBlindWritersThatChangeNodesShareConvoys`, in which 1,288 of 4,200 commits failed, and `TestWritersThatBeginALogTogetherShareConvoys`, in which 257 of 300 did.

# The checker: bounds instead of a search

**Problem.** A two-minute run at peak has about 8 million requests, and a long one 100 million. A general
linearizability checker searches over orders, which is exponential in the requests that overlap, and 5,000 agents
overlap all the time. Sessions tie shards together, so the history cannot be split by shard either.

**Options.** Only the last was built; the others were ruled out by reasoning and have no figures.

1. Search for an order against a model. Exact, but see above.
2. Replay each session against one read set. It needs a single answer to "which reads count?", which lost answers and
   overlapping requests do not give. It would raise false alarms in just the runs that matter.
3. Take the order from the positions, and bound the read set from both sides: must count, may count. Each stale read is
   followed forward to the first commit that it should have stopped.

**What the choice costs.** It is sound but not complete. To see how much doubt hides, a model server with one planted
bug ran 40 histories of 2,000 requests for each bug, with 1% faults, and the expected kind of violation was counted.
Nine of the 13 bugs showed in 39 or 40 runs. The rest: keeping reads in scope `commit` 20 (all that use that scope), a
skipped listing record 16, a HEAD taken for a GET 9, a re-read that overwrites 8. How much of each miss is doubt and how
much is a bug that had no effect was not measured. When the HEAD bug struck only one time in five, it showed in 1 run.
On 66,000 correct histories there was no alarm.

**A replaced read that comes back is needless, not wrong.** Rule 4 says that a fetch replaces older reads. But a node can
die between writing the answer and saying so, and the others must then keep both. Calling that a violation would fail
every run with a kill; ignoring it would pass a server that never replaces. So it is counted, and `--strict` forbids it.

**Stamps never tie.** In simulated time a request can start at the instant that the last one ended. Equal stamps prove no
order, so a sequential session would look concurrent and be excused almost anything. `history.Clock` always advances.

**A wrong guess about speed.** A profile put 5.8 of 17 s of loading in comparing names inside the dictionary's map, so
the map was keyed by a 128-bit hash instead. On 8 million ops it took 14.9 s against 14.5 s (one run each, on a busy
machine), so the five-line change was dropped without a commit. Loading on several cores is untried.

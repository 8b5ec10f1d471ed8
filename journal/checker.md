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
machine), so the five-line change was dropped without a commit.

## A page is one snapshot: 34c76bc

Each name of a page was checked alone, so a page that showed a later create without an earlier one passed. Now each name rules
out the positions at which it was otherwise, and some position must be left. The lowest candidate only rises, so one sort does it.

A planted bug that answers half of the names as of the request's start was caught in 0 of 40 of the usual model runs: it takes two
creates or deletes within one listing. With 40 sessions it is caught in 12 of 20, and the check by name finds nothing in any.
The simulation, with the old listing put back, did not meet it in 60 seeds. Real processes did at once. On three nodes, six clients
created 2,700 shards while two listed their folder 900 times:

| build | pages of no one position |
|---|---|
| a43c078, the last before listings became snapshots | 36 |
| 51d1930, which made them so | 0 |
| 99d0381 | 0 |

So the cause that [one-log.md](one-log.md) could only infer does produce that fault. What the cure costs is not settled. In six alternating
pairs of runs on a busy machine (load 34 to 49), with 200,000 shards, it was the slower in five, but the ranges overlap:

| | a43c078 | 51d1930 |
|---|---|---|
| a listing of 20 names, p50 of 500 | 5.2 to 7.2 ms, median 6.0 | 5.1 to 6.7 ms, median 6.5 |
| 200,000 names, in 200 pages | 1.3 to 2.3 s, median 1.8 | 1.6 to 2.6 s, median 2.1 |

## Thirty minutes of the peak, whole: a55f800, 48856b9

That is 122 million requests, and was to fit 30 GB and about five minutes. 100 million had taken 29 GB, with only 5,000 sessions.

Checking in parts was not built. Cut by time, a part lacks the reads that are minutes old, which are what a long run is for. Cut by
session it would be sound, but every part needs all commits and versions. And it was not needed: by default Go lets garbage
grow as large as the live heap. With `GOGC=25`, 123 million requests of 14 million sessions took 24.6 GB.

Three quarters of loading was the numbering of names, on one core. Lookups now run on all cores, beside the decoding of the next batch.
No idle cores were to be had, so the gain is poorly measured. On 5 million requests it did not show (11.0 and 12.4 s before, 10.1 and 13.1 after).
On 123 million the old code, on six shared cores, was stopped at 315 s with 9.5 GB loaded; the new, on twelve, finished in 388 s.

## An append's result, worked out afterwards: 99d0381

The simulated agent predicted an append's bytes when it planned it. That was wrong for a copy accepted after a 410 and a reset, so the
prediction had been dropped there. Allowing two results, on the planned base or on none, would still be wrong: the session may have read a later version.
But the history tells which version each accepted write followed, so the one right result is computed at the end. It stays open only where a
lost delete, or the session's own lost write or fetch, may hide the base. In 30 seeds without faults, 2,867 writes were predicted so and none stayed open. It also
covers runs with faults, where no such write had been predicted. 120 seeds of the usual mix had 5,893, and no alarm.

## A commit's arrival, from outside

Rules 11 and 12 both turn on when a commit's first byte arrived, which a client mostly cannot see: it is some time between the request's start and its answer.

| option | why not, or what it gives |
|---|---|
| Take the start for the arrival | Unsound. A request that the network delays may rightly be judged by a fetch that was sent after it |
| Take the answer for it | Sound, and what the checker did before. It passes every server that breaks rule 11 |
| Let the sender record a time at which the request was surely in the server's hands, unanswered | Chosen. The simulation knows one; a real client usually does not, and then the bound is the answer. The same field says how late a fetch was answered |

A rejection that rule 12 forbids can mostly be convicted without that time. If the session's other commit was decided after the arrival, rule 12 applies; if before, rule 5 or 8 had
taken the read away. Only a read that overlaps the other commit leaves room. With this the build before rule 12 failed 1 seed of 60, one of the few that run without faults and so strictly.

Following a stale read used to stop at the first commit for which it need not count. A slow upload ends after such commits and arrived before them, so it was never reached.
The walk now goes on for as long as the session's longest commit took.

In 40 model runs each, the five new bugs showed in: arrival at the last byte 22, a cancelled fetch trusted 19, a parallel commit overwritten 29, others' commits excused 40, parallel commits rejected 40.

In the simulation, ordinary agents with slow uploads and slow answers did not find a late fetch that permits a write in 200 seeds: they nearly always have another read of the shard. One agent
now does nothing but commit after a fetch that it has not seen, each time in a new session. At its first run it found that a read in a batch lost the ID by which it is cancelled. Only MCP sets one, and it does not batch, so no user could meet that yet.

## Its speed before ba61e43

The docs now have the benchmark at 8 million requests. These longer runs were not repeated.

These are single runs of `GOGC=25 readgate check`, on an AMD EPYC whose cores other work was also using. The largest got under three of them.

| history | ops | sessions | file | time | CPU | peak memory |
|---|---|---|---|---|---|---|
| a [soak](../bench/README.md#the-soak) of 7 minutes, with fixed names | 11.5 million | 121,000 | 0.46 GB | 38 s | not taken | 2.1 GB |
| the benchmark's `task`, as long as 30 minutes of the peak | 123 million | 14 million | 5.4 GB | 388 s | 1,105 s | 24.6 GB |

## Parts, adds and takes: 033afed

A history held only a digest of what each write should leave. The sender of an add, a take or a blind append cannot know that, and
whether a part's read is stale depends on the text. Only the last option was built.

| option | why not, or what it gives |
|---|---|
| Compare the digests of a part's answers | It says nothing of a version in which nobody read that part, and the version that a commit meets is usually one |
| Fetch every version afterwards | That trusts the server, and old versions are dropped |
| Spell out each write, and replay them by position | Chosen. A commit of unknown outcome hides its shards' text from then on, except where a read's digest confirms it |

A board of 18 KB has 19,000 versions in one run, so a version keeps only its splices, and every 33rd the whole text.
The checker finds sections and pointers with its own code. A second CommonMark parser would have had its own bugs, so it knows only
plain headings, and of any other text it says that it cannot tell.

Rule 5 was the hard part. An accepted write used to give its session a whole read; now it does so only if there was one before, which from outside is
again "must" or "may". A take's own answer had to be left out of that, or it looked like an earlier read of the shard that it made.

A second model server, with real text, had 19 bugs planted. Each ran 20 histories of 1,000 requests, half of them with 1% faults.
Fifteen showed in 12 runs or more. The rare ones need a particular order of four requests or so: a blind commit taken for a decision 6, and a forgotten read of a take 4, of
`nothing_to_take` 2, and of `out_of_bounds` 1. The first alarms on correct histories were both the model's bugs: it did not serve listings, and it let a
part that was not found permit edits. After that there was none in 6,000.

Two bugs were then put into the real server at once, under `team-parts` for 20 s. Not checking the parts of shards that a commit does not write gave 55 violations, where
the team itself counted 10 unsound accepts: it knows which sections its plans used, and the checker holds it to all that it read. Doubling each add gave 1, at the read-back.
A history of 60,781 requests that `42a5c23` had recorded gave the same report with both checkers.

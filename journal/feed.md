# The feed as a read, and undoing a session

## The problem

What the feed shows an agent must count like a HEAD. Ten consumers of the peak are shown 70,000 versions a second, which is more than all agents' reads together.
And a consumer that never commits must be able to follow for ever.

## Recording a page

| option | |
|---|---|
| a HEAD for each shard | It doubles the leader's operations. It is also wrong: a HEAD records the current version, and a page may show an older one |
| no record for a token that cannot write | Another token of its holder can commit in that session, and a join can copy from it |
| look at the session, and skip the record if it is pruned | It costs a view for each page, and a reset can come between the look and the answer |
| **one event for a page** | One operation, whatever the page's length. Only this was built |

A request that has no session is served only to a token that cannot commit. It has no record at all.

Each shard counts at its last version on the page, as of the page's end. The first draft dated it by the version itself, which made every such read look carried over from before the session's last accept.
Dating it by the page's end showed a trap. An offer's reads were known by their position alone, and on a quiet cluster a page ends exactly there. Echoing the receipt would then have permitted a write to every shard on the page.
An echo now confirms only the subjects that its offer showed.

## What consumers cost

These are single runs of `bench/history`, with three nodes on 7 cores of a host so busy that they made only 4,700 of the 8,000 attempts a second. So the figures are shares of the nodes' profiles.

| ten consumers with sessions | load | pages a second, each | share of the CPU |
|---|---|---|---|
| as first built | the peak on offer | 33 | 9.5%: searching 4.3, applying the events 3.1, the rest 2.0 |
| a pruned session drops a long page at once | 0.4 of it | 68 | 10.9% |
| and a page at most every 25 ms | 0.4 of it | 41 | 8.9% |

A pruned session keeps its newest 128 reads, for a reset that is in doubt. Each replica was inserting every version into that and dropping it a moment later.
A page costs about 0.6 ms however little it has, since it asks 256 partitions. So consumers cost more on a cluster that is faster, until they are paced.
Pacing raised the median lag from 14 to 20 ms, and the p99 went from 63 to 53.

With the default limit of 1,000 commits, a consumer with a session cannot pass 1,000 for two rounds of Raft. On an overloaded host, where a page took over 140 ms, consumers fell 4.8 s behind. They now ask for 10,000.

## The target

Ten consumers should be under 100 ms behind at the peak, through a failover. **That has been shown only at 0.4 of the peak.** Each row is one run, and gives milliseconds from a commit's answer.
The rows at the full peak are of the first build, on 12 cores whose host withheld them for 40 to 70% as long as they ran. They were not repeated after the three changes above.

| consumers | attempts/s | p99 | p99 in the 3 s after the leader's death | at most | µs an accept |
|---|---|---|---|---|---|
| with sessions | 7,205 | 3,820 | 4,522 | 4,647 | 1,337 |
| with none | 7,918 | 84 | 114 | 225 | 1,026 |
| no consumers | 7,997 | | | | 885 |
| with sessions, after those changes, on 7 cores | 3,199 | 53 | 38 | 208 | |

Agents' p99 for reads was 8.4 s, 1.2 s and 75 ms in the first three. The host withheld least in the third, so how much of that the consumers caused is not known.

## Undoing a session

Each write in the record names the version that it followed. So the session's own commits, which are in one partition, show whether anyone came between them, and no shard's history is searched.
Finding 61 changes under load took 0.06 to 0.19 s, where asking for 100,000 histories had taken 118 s and missed the deletions. Undoing 60 took 0.13 to 0.29 s.

Each shard is reverted in a commit of its own. One commit for all would hide the states in between, but a single busy shard would fail it for ever, and a commit has at most 1,000 writes.
A second run knows its earlier work by the content, and not by a note: a shard that is as it was needs nothing. That also covers a write whose answer was lost.

## Ten minutes later

One run of `bench/history --server-cores 7 --consumers 1 --sessions=false` at f83308ae, with default limits, the data on tmpfs, a continuous backup beside it, and the leader killed once.
The rest of the host was overloaded, and an accept cost 1,345 µs. So the nodes carried 4,887 of the 8,000 attempts a second, and **ten minutes of the whole peak have not been run**.

| | |
|---|---|
| finding the rogue's 61 changes, among 2.59 million commits | 0.30 s |
| undoing 60, and leaving the one that a colleague had changed | 0.42 s |
| old versions, the record, and the directory, on each node | 4,176 MiB, about 560 MB, and 8,509 MiB |
| the largest process, of 5,632 MiB | 5,399 MB |
| the consumer's lag, p99 | 97 ms in all. In the 3 s after the leader's death it was 205 ms, which misses the target |

That is 1.7 KB of old versions for each accept, or 12 MB a second at the peak. The 19 MB that we size by is from a shorter trial, and leaves room.
The backup's first base was cut short by the leader's death, so it began after the rogue's changes, and only later moments could be restored. Its latest gave 214,363 shards and 3.3 million keys to one node in 84 s, with the 60 undone.

## Under faults

Six writers noted every answer while the cluster was upgraded from format 6. Its three nodes were then wiped in turn, one was put back from an old copy and one paused, three were added, and the first three removed.
In each run the feed on every node had exactly the accepted commits, `why` had their reads, sampled old versions were right, and restores to random positions matched the writers' notes.
It showed that [`changes --follow` never learnt of new nodes](bugs/changes-never-learn-new-nodes.md).

In one early run, 2 of 300 sampled keys ran after a restore to the last accept. That check did not note which, and wrongly took in rejections that came after that position, whose keys may run.
That is the likely cause, but it is not proved. Twelve more runs tried every key from before the restored position, 71,527 times in all, and none ran again.
`TestNoKeyThatWasAnsweredBeforeTheRestoredCommitRunsAgain` now replays every such key, rejected ones too, after restores to the middle and the end of a load. None has run.

## Not done

`outdated` judges each commit's reads as it would a session's, one commit at a time. For 200,000 shards that took 29 s on the busy host. Looking up each input once for a page would be the next step.

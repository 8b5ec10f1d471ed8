# Search

## The problem

Agents grep before they read. A tool that greps with GETs got a stale write accepted, because its unseen fetch replaced the model's read.
A grep of 400 shards made each of them a conflict, and one of 10,050 pruned its session. A search had to be one read, which a new match makes stale and no other write does.
The targets were 10,000 shards of 15 KB within 1 s, a searcher that can commit in a busy folder, and no cost to anybody else.

Unless a table says otherwise, figures are from `go run ./bench/search`: three nodes on seven cores with their data in memory, and 300 agents that make 3,000 commits a second in the searched folder.
The rest of the machine was busy, so the agents' p99 varied between 10 and 26 ms with no searcher at all.

## What a session keeps

| option | verdict |
|---|---|
| One digest of the whole answer, as for a part | Not built. To check one written shard, a commit would have to search them all again. |
| Only the position, and compare each written shard with its old version | Not built. History is trimmed, and a busy folder's goes first. Every write that does not match would then reject. |
| **The ID of each shard that was shown, and a digest of its lines** | 32 bytes a hit, and 8 KB at most. A written shard is judged by its present content alone. |

A search is a listing with a question. So proof by close, cancelling, late answers, hand-offs and pruning needed no code.
It is recorded after it is answered, since its hits are not known before. Each hit is an ordinary read that says where its version was found.
One event for all the hits would be smaller, but would have needed its own rules for late and repeated records.

Two records with the same answer merge into the **later** one, unlike any other read. With the earlier, this passed: the session turns a into b, another turns it back, the session sees a again, and the other writes b.

## A session's own writes

| option | verdict |
|---|---|
| Excuse a shard whose last writer is the session | Unsound. A child searches, another session adds a match, the parent appends to that shard, and only then joins. It is the plant `own-write-hides-match`. |
| Advance the answer in each accepted commit, as rule 5 does for parts | Not built. It puts up to 8 KB in each decision, and parallel commits would have to merge theirs. |
| **Look behind them, only for a shard that differs** | Others' writes before, between and after the session's own must leave the finding as it was. It needs history only if both have written one shard. |

## A commit in a busy folder

The leader cannot search, since it sees no content. It already lists recent writes with their names, so it answers a claim on a folder with the shards written there.
A touch of each folder on every edit, as listings have for creations, would have cost every commit an event for each folder above it.
The record of commits could also name the writes, but not at the commit's own position, which only the leader knows.

In a busy folder every round brings new writes. Each cell has three runs, in ms.

| how the race is won | one searcher's commit: median; worst | 50 searchers at once: all done after | the others' p99 of commits meanwhile |
|---|---|---|---|
| By luck: `Folders.Quick` never set | 100, 78, 123; 410 | 987, 1,394, 979 | 64, 39, 44 |
| Each loser reserves the folder with its ticket (`7853f02a`) | 35, 36, 49; 57 | 640, 712, 726 | **376, 462, 365** |
| **One reservation at a time, and writers that have waited go ahead of the next** | 37, 37, 39; 85 | 308, 631, 604 | 23, 133, 194 |

I expected luck to starve. At 3,000 writes a second it did not, since the agents come in ticks and leave gaps. But nothing bounds its wait, and a folder with a write in every round has no gaps.
With a queue of reservations each writer waited for every searcher ahead of it.
A burst of searchers still moves the others' p99, which misses the target. Part of that is the cores: each searcher lists the folder, and reads are slower too.
Having those listings take turns with the scans brought the p99 of reads from 15, 85 and 116 ms to 52, 29 and 36. The next step would be one listing for all of a node's searchers.

Not built: telling every gateway the question, so that writers certify that they do not change it. No writer would wait, but all would run other agents' regular expressions.
Nor a check at a barrier in place of the commit's position: two agents that each find no claim on a task would both be accepted.

A searcher's commit joins no convoy, since each of its losses would send back the riders behind it.

## Matching

The roofline is the memory's speed: 150 MB at 10 GB/s is 15 ms. Go's `regexp` has no DFA, and would take 4 to 9 s.
Libraries with one are not pure Go, or keep states without a bound, which an agent's pattern must not be able to cause.
So `regexp` still decides, but sees only the lines that a shift-and filter has picked by a few characters which every match must have.

| pattern | `regexp` alone, MB/s | with the filter |
|---|---|---|
| `Lisbon`, by `bytes.Index` | 26,000 | 37,000 |
| `the lisbon`, whose first letter is common | 1,200 | 1,100 |
| `(?i)lisbon` | 30 | 890 |
| `TODO\|FIXME` | 23 | 580 |
| `\d{4}-\d\d` | 41 | 520 |
| `\w+@\w+\.com` | 20 | 490 |
| `^(\w+ ){40}$`, which it hardly filters | 16 | 135 |

Those are single runs of `go test ./internal/base/grep -bench .` on a busy core. A large search takes 0.1 to 0.35 s, which is 7 to 20 times the roofline.
It uses one core on each node, on purpose. An index of trigrams would be faster, and would cost every write.

A glob is turned into a regular expression, so that its time is linear whatever an agent sends.

## The cost to other sessions

A commit with no search pays one pass over its reads, and the leader one test for nil. Before and after `7853f02a`, in turn, an accept took 1,351 and 1,384, then 1,405 and 1,411, then 1,458 and 1,455 µs of CPU.
That was `readgate swarm --workload peak --scale 0.2 --load 2` for 7 s. Both builds had the changes to the leader and to sessions, which were not timed by themselves.

## What went wrong

- At first each search listed its folder again at each commit, with its own limit on work. A session with hundreds would have had 503 for ever. They now share one listing and one limit, past which they are stale.
- A search that had gone stale and then outgrown a limit could not have been repeated, and would have trapped its session. That refusal now replaces it.
- Scans keep to half of the cores in use, and an idle node uses two. So the node never saw that it needed more. Telling it raised eight parallel searches from 7.2 to 11.9 a second, in one run each.
  One search still took its core from the requests, and raised their p99 by 5, 7 and 9 ms. With a core of its own, kept for five seconds, that is 2, 0 and 0 ms, though on a higher base.
- I had the record of commits keep only a hash of each answer, to save room. `readgate outdated` then took every search for changed, since it checks the answer again.
- A pattern that takes a minute for one shard outlasted its calls, which were then put to every replica. Its refusal came after 3.8 s. One shard now has half a second.
- `?regex=\d+`, pasted into a URL, searched for a digit and a space.
- A simulation with five times the usual searchers failed its strict check on an `unread_target`. A trace showed the session evicted for lack of memory, and the searchers were made to open fewer sessions. That hid [a bug](bugs/newest-sessions-evicted-first.md), which has since been fixed.

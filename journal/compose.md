# How content, takes and convoys were taken out of the commit

## The problem

One type, `gateway.commit`, had 225 methods, and did four jobs besides judging.

- A reset was a commit with no writes. A dozen places tested for that.
- New content was made by methods of a write's `target`, which also held its subject, its blob and its place in a convoy. None could be tested without a node.
- A take changed its commit's writes in the middle of a judgement, and restarted that.
- A convoy locked another goroutine's commit, overwrote its targets, and undid that when the rider left.

Coverage counters showed a plain PUT passing through the code of takes, riders and patches. Merges of whole PUTs were to be built next, on the same writes.

## The layout

| part | what it is | what it can reach |
|---|---|---|
| `order` | A reset, a compaction or a hand-off, each with one `judge` method, and one loop for the three. | `keyed`: the view, span and key that a commit has too |
| `compose` | One function for each kind of write, on a `Draft`. | a write and its base |
| `maker` | Loads bases, pays, checks formats and quotas, stages and encodes. | the intent, the facts, and three calls of its request |
| `take` | Chooses a take's writes. | the intent, the facts, and three calls |
| `convoy` | Makes riders' writes on drafts, and calls `Decide` on its own copy of their facts. | the intent, which it only reads, and two calls |

| question | options | choice |
|---|---|---|
| Where does `compose` go? | In `internal/core`, whose import list would have to admit parsers of Markdown, YAML and JSON, and an edit's deadline. Or beside those parsers. | Beside them, with a rule of the linter that keeps it pure. `Decide` could not call it anyway, since composing must be paid for first and may take half a second. |
| Is a write a function of bytes, or of a draft? | With bytes alone, a convoy would copy and parse the whole shard for each rider, which [drafts](large-shards.md) had ended. | A draft that copies its base only to change it in place. A seeded test shows that many writes on one draft give what each gives by itself. |
| How do an order and a commit share their steps? | Hooks that the shared code calls, which an order leaves empty. Or smaller shared steps, and two loops. | Two loops. The order's is about 100 lines, and has no flag. |
| What does a convoy get of a rider? | A deep copy of everything, which breaks whenever the facts gain a pointer. Or a loan under a lock. | It copies what it changes or keeps: subjects, targets and the writes that ride. It reads the rest under a lock. A rider's memory can now be used again, where it was left to the collector. |

The maker takes a base's parsed text from the node's shared cache. So the check of parts no longer keeps texts for it, with a budget of their own.

## One way to order writers

Writers of a hot shard waited in a convoy or, if they could not ride, in a line. Takes waited in a queue of their own. Could convoys replace both?

All runs had three nodes on four cores, with data in memory and the clients on two more cores. The machine's other cores were overloaded, and one build's runs differ by up to a factor of two. Builds ran alternately, three times each.

### More writes ride

A convoy used to apply a fixed list of checks, so any write that needed another went alone. Now that it calls `Decide`, a condition is tested on the real base.
It also holds each write to the bytes that its quota was charged. So `If-Match: *`, observed patches and inserts, whole writes under a quota, and writes of up to 256 KiB can ride.

`bench/oneshard` ran for 1.5 s with 300 writers, and checked the content. The last column is the new build with the line switched off.

| accepts a second | `7a78ec15` | more ride | more ride, and no line |
|---|---|---|---|
| appends | 6,387, 9,727, 9,483 | 6,326, 10,262, 10,753 | 8,396, 8,536, 13,540 |
| adds | 6,271, 12,659, 9,700 | 7,375, 13,524, 13,369 | 10,931, 11,574, 15,205 |
| appends of 12 KB, 50 writers for 0.5 s | 53, 63, 66 | 96, 107, 114 | 104, 128, 129 |
| observed PUTs with `If-Match: *` | 714, 941, 774 | 4,073, 3,528, 5,401 | 4,985, 4,498, 5,099 |
| observed patches | 434, 628, 595 | 1,130, 1,135, 1,311 | 1,333, 1,228, 1,395 |
| observed PUTs of 100 KB | 612, 825, 726 | 4,444, 3,986, 5,856 | 4,677, 4,499, 5,814 |
| appends by sessions that have searched, which cannot ride | 648, 800, 730 | 515, 813, 566 | **220, 178, 235** |

Without the line, every waiting writer is judged and submitted again in each round. The last row then has a third of the rate, for nearly twice the CPU. **So the line stays**, for fewer writes.

Observed PUTs of 500 KB still use it, and may have become slower: 394, 586 and 826 a second against 618, 762 and 906, on fresh clusters. On shared cores the two builds were level, at 449 and 444, and their profiles were alike.
Right after the run of 100 KB they made only about 200 against 600. That run had written six times as much in the new build. The cause was not found.

### Takes keep their queue

| | takes in 2 s from a full folder, 300 workers | 500 idle workers, 100 tasks a second | frames for a take, with 1 ms between nodes |
|---|---|---|---|
| The queue: a shared listing, and one take goes on for each name | 3,493, 2,845, 2,937 | none refused | 18 to 21 |
| No queue | 1,710, 1,724, 1,677 | 204 to 487 refused, in about 1,400 | not run |
| The shards' line, for the folder ("Have takes that lose wait in their folder's line") | 1,273, 1,394, 1,459 | none refused | at most 65 |
| A shared listing, and no order ("Have takes share listings, and go on all together") | 2,826, 2,922, 3,078 | none refused | 89 to 117 |

The last row is from a later series, in which the queue made 3,179, 2,789 and 3,505.

A line lets one take go at a time, though takes of different shards do not conflict. The last design is 60 lines shorter, and on loopback it looked as good at first.
With 2,000 workers and 400 tasks a second, which overloads either, it refused 1,355 to 1,461 takes in 5 s, and the queue 43 to 932. **So the queue stays**, in package `take`.

## What went wrong

- **The first write at fault was not always the one named.** A refusal of a later write came before a riding write had been made. That was so before, but more riders made it common. The maker now sets riders down and makes them first.
  It was found by sending the same seeded requests to `7a78ec15` and to this build: every kind of write, on 13 documents in three charsets, with and without observe mode. Of 52,000 answers, two differed for this reason. After the fix one does, in which the old build names the second write.
- **A quota on any folder stopped patches from riding in all others**, since each rider was held to its charge. A new test found that before it was merged.
- **A wrong guess** was that the split would remove many lines here. It removed flags, and the undoing of a convoy's changes, but the code grew.
  The four packages and the orders have 4,200 lines. The 22 files that they replaced had 3,000, and a few hundred more came from others. The rest is interfaces, imports and comments.

# Reads of parts

## The problem

A planning team of 100 scripted agents finished 1.8 tasks a minute. Of 5,506 rejections, 17 touched something that the plan relied on.
Nearly all named the board. A read had to be able to cover less than a shard, without weakening the plain GET or making it dearer.

## Where a part lives

| option | verdict |
|---|---|
| An attribute of the shard's record, like a listing's reach | Not built. A shard keeps 8 records, and merging two questions would widen both to the whole. |
| **A subject of its own** | Proof by close, take-backs, cancellations, late records, pruning and the limit on reads work on subjects. |

What remained is in `session/part.go`. Three places folded records into the oldest: `absorb`, `mergeOldest` and a cancellation's `summary`. That is sound for versions,
which only grow, and wrong for answers, which can change back. Such a record is now `Mixed`, and always stale. If both answers are known that loses nothing: two cannot both be current.

A whole fetch replaces parts too. To be cancelled, it keeps one read of the whole at their oldest version, since its undo can hold only its own subject.

## How a commit knows the old answer

A read is logged before its version is known, so its record cannot hold a hash.

| option | verdict |
|---|---|
| Look first, and log the hash in a second round | Not built: it doubles each read's rounds, and the shard may move between them. |
| Always ask the old version again | Not built: history is trimmed, and a busy board's goes first. |
| Send the hash with the receipt, and compare versions without it | A commit right behind its read would be rejected whenever the board had moved. |
| **The receipt, and the old version without it** | 48 seeds of the simulation asked an old version 95 times. |

## Starvation

The leader cannot ask questions, so a commit claims that the shard has not moved since its gateway asked. The first guess was that a gateway's queue for lost races would do.
It orders one gateway's writers, and does nothing for a commit that only read the board. With three writers on the leader's node and 1 ms between nodes,
a commit from another node was still unplaced at its deadline of 250 ms (`TestACommitOnPartsOfABusyShardDoesNotStarve`).

So the leader gives such a commit a ticket, and sends later writers of that shard back. All ten commits of that test then finish in time. A ticket can only delay, so it needs no log.
Its lease was first a fixed 100 ms, which an edit in a 4 MiB shard outlasts. It now grows to twice the time that its commit last took to come back.

## Parsing

goldmark finds headings, with its block parsers only; `jsontext` walks JSON. Containers deeper than 8 are not opened, so that 4 MiB of `> - > - ` takes 51 ms.
Parsing was slower than guessed: 47 ns a byte for lists, against 1 ns for SHA-256. So headings are kept by the text's hash, which takes a 64 KiB board from 3,071 µs to 74 µs a question.
A new version is still parsed whole. Parsing only the section that changed has not been tried.

Medians of one client on three local nodes, in ms:

| shard | whole GET | section | edit in a section | take of a line |
|---|---|---|---|---|
| 4 KiB, measured first on a cold cluster | 6.2 | 5.3 | 5.7 | 8.1 |
| 64 KiB | 2.3 | 2.0 | 5.8 | 4.7 |
| 4,000 KiB | 5.2 | 173 | 343 | 24 |

With 54 writers that never pause, one shard is bound by that parse, and on a busy machine 5 to 7% of the edits of 220 KB got 503.
The guess was that each commit with a ticket parsed every version. So the leader was made to say how many tickets were ahead, and a commit behind two only renewed its own.
That gained nothing and was dropped, probably because a gateway's queue already lets few commits hold tickets. Accepts in three alternating runs of 3 s, on three nodes and 8 cores:

| shard of lists | as it is | waiting behind tickets |
|---|---|---|
| 20 KB | 343, 267, 264 | 327, 261, 256 |
| 220 KB | 175, 137, 147 | 161, 144, 151 |

## Edits

An `old` is searched for only in the parts that were read. Searching the whole shard would tell a session whether unread text has a passage, and would make the value `100` impossible to edit beside another `100`.

## Steering

A bare MCP `read` could give the outline only while a shard is being written often. But a team starts on a quiet board, so its first whole reads would all be trapped,
and one call would give different kinds of answer. The operator's `--parts` is therefore what marks a shard as busy.

## Cost to plain reads

A subject grew by a string, and a record by two. The workload `closed` at scale 0.2 and load 2, on 8 cores of a busy machine, in µs of the servers' CPU for each accept:

| round | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| without parts | 1,043 | 965 | 1,003 | 912 |
| with | 1,035 | 978 | 1,014 | 937 |

That is 1.0% more on average, and 2.7% in the worst pair.

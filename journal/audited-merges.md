# Check each merge before it is stored

## The problem
[The first merges](merges.md) guessed what was the same, and then checked only that the result had the right bag of entries, by the same guess.
An independent random check, by a model, had 734 failures in 9,000 trials. Twelve scripts showed acknowledged changes that were dropped, others' writes that were erased, and steps in the wrong order. They had four causes:

| guess | what it lost |
|---|---|
| Entries that differ in white space or marker are the same. | [indentation](bugs/merge-drops-indentation.md), signs and numbers |
| Order is no change. | [moves](bugs/move-of-changed-entry-is-dropped.md), [the frame's order](bugs/moved-frame-line-passes.md), and [places](bugs/entry-lands-after-changed-one.md) |
| Whatever has the stamp's text is a stamp. | [objects](bugs/stamp-hides-its-json-object.md) and [tasks](bugs/advised-stamp-hides-tasks.md) |
| Any mention of an id, or any new entry, replaces an old one. | [tasks](bugs/mention-excuses-a-drop.md) |

## The design
1. **Two digests.** `exact` has all that can have a meaning, and every comparison uses it. `key` is the old one, bit for bit. Sessions store keys and the dealer is sent them, so nodes of version 9 agree with ours, and nothing waits for `finalize`. A key only says which entries to look at. One kind differs: release 9 took an item with the stamp's word for frame, and its indented lines for labels of the entries below. While both builds serve, a session's own entry there is known to the other build only by its id.
2. **One diff** pairs the spans of two texts, for the PUT, for the others' changes, and for a read. It pairs only what it can tell apart. A span stays only if every shortest list of moves leaves it alone.
3. **The placer** refuses where a neighbour is in doubt.
4. **The audit** is a package of its own, with its own reading of lines and JSON. It is told only the kind, and where the stamps' values are. It never pairs two facts that differ. It asks that the counts add up, each fact with its parent; that the facts common to all four texts are in the order that each side gave them; and that each new fact keeps one of them beside it.

The audit cannot know that one line is another, changed. So it cannot judge the place between two changed neighbours, which rests on the ids alone. It judges no read, either.

## What lost
These were weighed on paper, and not built.

| option | why |
|---|---|
| A three-way merge of lines, as in git | Claims of neighbouring tasks conflict, and so do two appends. Those are the common cases. |
| An audit by edit distances: opposite sides of the square of four texts are equally long | The wrong `[800, 1000, 1100, 900]` [has the right distances](bugs/identical-entries-shift.md). It also takes the square of the number of changes, and a team's base is hundreds behind. |
| An audit that follows a proof from the matcher | It would believe the matcher's pairs, which were the bug. |
| An audit of a list line by line, with indentation for parents | In sorted YAML many entries share a first line, so most facts are repeated, and in doubt. Only logs are read so. |
| Refusing whenever a neighbour has changed | On a list of six that is a third of all insertions. |
| Refusing two new items with one number | The text has exactly both changes. `--merge-id` can make numbers ids. |

## What the property test found
It writes eleven layouts from a model that knows which task is which, and has three sessions edit them from stale copies. Each 200 must be one of the documents that the model allows. The old code fails it in every layout.
It found four mistakes in the new code, all in lists that the audit cannot judge:

- A first line was taken for an entry's name.
- A neighbour without an id had been changed and moved, and a new entry had its place. The new entry with most of its words must now be on the right side.
- A bare value of a rota turned up in another place.
- Two entries changed places while their neighbour was moved above them. That took over 3,000 seeds.

Of edits to different tasks, wherever those lie, it merges 97.6% (JSON Lines) to 100% in nine layouts. Renumbering counts as an edit of each item that gets a new number.
With three sessions and older copies, it merges 95% or more of the PUTs for which the model has a result. The rota, with its identical entries, has 79%, and indented YAML none.

## What testers found afterwards
Two independent tests, by models, found eleven more bugs. Seven came from the fixes themselves. Most lay where a text does not say what it means: [a stamp's words](bugs/stamp-forms-starve.md), [a time or an amount](bugs/large-budget-starves.md), and [a log's parents](bugs/log-with-rules-starves.md).
Refusing in doubt was not always safe there. A declared shard gets no turns, so a form that is always refused starves every agent but the quickest. The first two rules stayed guesses by lists and shapes until [such writers got turns](declared-turns.md).

## The checker
The simulation's checker now also judges order, and copies none of the placer's rules. Between two fetched texts it asks three things. What a PUT has added or moved is on the right side of its two neighbours, which are followed by their ids. A log's new lines are in the order of their commits. And nothing else has changed places.
It stops at a PUT that has moved a line, since that may undo what came before. The agents now put tasks before others, and move them. A planted bug that puts such a task at the end, past the audit, was found within 18 seeds.

## The cost
The scripted team of 100 ran on three nodes for 20 minutes at ten times the speed, once for each figure. All four runs shared 18 busy cores. None had an unsound accept or a lost update.

| tasks a minute | release 9 | now |
|---|---|---|
| 4,000 specs | 148.0 | 144.2 |
| 400 specs, and echoed receipts | 108.9 | 107.2 |

The difference is the budget's: it was named in 385 rejections, against 182. The team's twenty accounts lie within a few spends of each other, so [each is taken for a limit](bugs/sum-passes-a-limit.md). The board's rejections did not rise. With a slip in one rewrite of ten, a fifth of which rewrite every bullet, the team finished 135.9 against 142.4.

After the later fixes, on a quieter host, the team finished 147.6 and 111.5.

A merge from four unparsed texts takes twice the CPU. These are the medians of three alternating runs of `BenchmarkMerge` on idle cores. No busy list was measured on a cluster.

| | release 9 | now |
|---|---|---|
| a list of 10 | 13 µs | 27 µs |
| a list of 500 | 311 µs | 584 µs |
| a list of 50,000 | 26 ms | 50 ms |
| a log of 500 plain lines | 30 µs | 32 µs |

Three of 66 earlier cases by plain GET and PUT are now rejected. Two rewrite every bullet. In the third, eight agents move entries at random from old copies, so an entry's two neighbours have often changed sides.

## The plain team on quiet cores

Three alternating runs of six or seven of the team's minutes, in tasks a minute. No run had an unsound accept or a lost update.

| the team | release 9 | with the audit |
|---|---|---|
| 4,000 specs, at `a593b36d` | 150.7, 151.3, 150.3 | 145.5, 149.3, 149.7 |
| 400 specs, at `03d648bc` | 99.1, 98.7, 98.6 | 105.1, 99.0, 97.9 |
| the same, and agents echo their receipts | 106.7, 110.9, 110.9 | 109.4, 108.9, 112.6 |

The rates are alike. But twice or three times as many rejections named the budget, and 49 to 71 plans were written only in part, against 1 to 10.

# Merge the whole PUTs of declared shards

## The problem
Parts, takes and adds need agents that know of them, and many agents cannot be changed. A scripted team of 100 that only GETs and PUTs a board, a log and a budget finished 1 to 3 tasks a minute, and paid 200 to 600 model calls for each.
The gateway knows which text each session was shown, so it can work out what a whole PUT changed. That weakens the promise that reads are current, so an operator has to [declare](../docs/merges.md) each shard.

## Which rules
A prototype in memory, with no replication, chose them. Its audit replays what each accepted PUT meant, and knows nothing of the rules. These are its tasks a minute for 100 agents and 400 specs.

| what was declared | tasks | |
|---|---|---|
| nothing | 3.3 | |
| the log, the numbers, or both | 3.1 to 3.6 | The board hides the rest. |
| the list | 8.6 | |
| the list and the log | 32 | |
| all three | 102 | |
| all three, with dealing and receipts in the body | 112 | Chosen. Without dealing, agents that all pick the first open task finish 15. |

| rule that lost | tasks | why |
|---|---|---|
| A rejection's changes count as a fetch, with no receipt. | 160 | A tool that only retried made 153 unsound accepts, and lost 433 updates. |
| Only the changed entries of any shard count. | 157 | 55 accepts were unsound. |
| Only the specs that a task names count. | 134 | It guesses. Once some plans used a skimmed spec, 15 accepts were unsound. |
| Specs are declared as sections. | 117 | It gains 4%, and allows skew within a spec. |
| A spec's writer waits 3 to 30 s for its readers. | 116 to 81 | It gains nothing. |
| The merged text becomes the session's base. | 100 | The agent never saw it, so its next PUT undoes others' work. |
| A claim is forgotten once its changed entry is fetched. | 101 | Two accepts were unsound. |
| A claim ends the reads of earlier tasks. | 113, where long sessions get 46 | 26 accepts were unsound once plans remembered their last task. A session for each task does as well. |

## What a session keeps
After a merge the agent holds a text that never was a version. These designs were weighed, and only the last was built.

| option | why it lost, or won |
|---|---|
| A read of the new version, marked as merged | Hand-offs, folded records, cancellations and forgiven reads all keep only a version. Each would need a case, and a forgotten one would let the session overwrite what it never saw. |
| The whole text, as a blob | Each merge would stage 30 KB that nobody may read. |
| A read of the version that it fetched, with a delta to its own text | Chosen. Whatever drops the delta leaves an old version, which is stale. |

For the same reason, a read is compared only if it has a holding, which its gateway asks for when the shard is declared. A first sketch marked the reads that stand for several versions, which would have cost every cluster a stored bit.
The session has no texts, so what a fetch does to its own entries is worked out at its next commit.

Two copies of a PUT that are in flight together have the same base, so both would be merged, and a spend made twice. The view cannot show a commit that is decided after it was taken.
Claiming that the session has had no decision at all would let its other commits starve a merge. So such commits claim one slot of their session's in the leader's window of keys.

The prototype let no agent change a busy number after a refetch, since its PUT is as near to the earlier text as to the later. An agent that was rejected now gets through, unless it repeats that very PUT.

## Why it scans lines itself
Parts use a full parser of Markdown. A merge parses up to four texts, inside a convoy, and that parser would cost more than all the rest of a commit.
The scanner takes one look at each line. What it misreads becomes frame, or a larger entry, and so causes a rejection.
That claim was wrong once: it put [a task under two labels](bugs/merged-task-under-two-labels.md) on one key. JSON goes through the library that patches use.

## Speed
The first plan was to turn a merge into edits of lines. But those are found by their text, where a merge ignores layout, and would have needed a second set of rules for conflicts. So a convoy runs the merge itself.

Here 300 writers each fetch a list of 30 KB and change a line of their own, without pause. Three nodes and the writers shared six cores of a host that was busy with other work, and with its disk. Each run took 6 s.

| build | accepts a second |
|---|---|
| undeclared | 46 |
| the first merges, at 1.1 ms each | 295 |
| "Find a text's entries by a flat table, and remember their ids" | 582 |
| "Make a merge in the time that its change takes" | 842; with later fixes 197, 532, 785, 929, 940, 959, 992 and 1,127 |
| "Have every merge ride" | 652, 700, 891, 928, 985, 1,079, 1,158 and 1,180 |
| the same, in runs of 8 s once the host was nearly idle | 1,094, 1,157, 1,238 and 1,409 |
| edits of one line under `--parts`, for comparison | 3,972 |

The aim was 1,000. On the busy host the median was about 960, and two later runs on eight quiet cores gave 910 and 979. The last step's gain is within the noise, but a node took a fifth less CPU in its profile.
In the run of 197, nearly every writer had one request fail. Its audit missed one writer's line, but could not tell a lost update from a commit that was applied after a 503. An audit that can found no loss in fifteen more runs, one with two nodes paused.

The wrong guess was that each merge is made once, and that merging is the limit. A convoy that loses a race makes all of its merges again, and the gateways take turns.
In one run three nodes submitted 1,414 convoys in 7 s, and 97 were placed, with about 59 riders each. A node spent about 2.3 s on staging, 2.3 s on submitting and only 1.2 s on merging.

So a turn is dear, and a convoy of 64 left a third of its gateway's 100 writers behind. With room for all of them, three alternating runs gave 1,194, 1,037 and 1,373 accepts a second, against 1,140, 1,008 and 871.
That trial allowed 256 riders. We took 128, since other gateways wait for a whole convoy.

An accept still takes about 4 ms of CPU. In a profile a sixth of that is PUTs whose shard had not yet moved: such a PUT is no merge, so it stages its whole text, loses its race, and only then rides.
Letting it wait for the convoy that is under way is untried.

## The team
These runs are of the prototype's team on three real nodes. All agents pick the first open task, and one rewrite in ten reformats, reorders, drops, elides or rewords something.

| run | tasks a minute | attempts for each accept | calls a task |
|---|---|---|---|
| 4,000 specs, three runs of 20 minutes at ten times the speed, without turns | 140 to 143 | 1.08 to 1.09 | 5.7 to 5.8 |
| 400 specs and echoed receipts, five such runs | 108 to 113 | 1.25 to 1.28 | 6.3 to 6.4 |
| 4,000 specs, 8 minutes of real time, with turns | 145 | 1.08 | 5.7 |
| the same, with the leader killed and away for 20 s | 141 | 1.09 | 5.7 |

No accept was unsound, and no update was lost. One of 3,559 destructive slips was accepted.
Later runs in real time with turns gave 147 tasks a minute at 1.08 over 20 minutes, and 148.5 at 1.07 over 12 with the leader killed. Neither had an unsound accept, a lost update or an accepted slip.
The swarm's `team-plain`, which makes no slips, finished 148 tasks a minute, and 1.3 with nothing declared.

### Which slips are accepted
That run kept no trace, so the team was run again with five times the slips, and printed each that was accepted. There were three kinds, all within the rules.

| what was accepted | why |
|---|---|
| a PUT of a shard that had not moved, mostly a run's first | It is no merge, and is stored whatever it says. |
| the removal of an entry that the same session had reworded by an earlier slip | The entry had become its own, as a claim does. One seed repeats this. |
| a rewording of a log's line that left every line in place | Nothing was lost. The line seems to have been reworded already. |

The second kind loses no change that its session has not read. The merge is refused if another has since changed, moved or added to that entry, as `TestRemovingARewordedEntryLosesNoChangeThatWasNotRead` shows.
It stays, since its requests are those of an agent that claims a task and then takes it off the board.

## The checker
It takes a declared shard for a bag: how often it has each line, or the value of each integer. A merge of any kind is then a sum, and a commit in doubt is a range for the items that it touches.
Replaying the bytes would have needed a copy of the product's rules for order and layout, so a merged text's order went unchecked [at first](audited-merges.md#the-checker).

Its first version failed 7 of 18 seeds, by two mistakes of its own. In scope `commit` no entry stays a session's own. And a PUT from the current text is still a merge if an older read counts too.

The simulation finds each of its five plants within six seeds: any number is near, the frame or the ids are not compared, a session's own entries are forgotten, and a merge drops entries.

## Busy numbers
An agent that saw 990 and then 950, and writes 940, has spent 10 or 50. Taking the nearer value would be a guess, which loses money when it is wrong. So it is still rejected, and is now told to fetch just once more.

## Offers over S3
Marks make a text longer than its HEAD said, and some clients check that or cut the body there. So only AWS's SDKs and its CLI, which name themselves, are dealt to. The receipt ends the error's message, so a tool that shortens that loses the receipt before any change.

## A lost line that was the agent's
Seeds 59 and 602 ended with an acknowledged line missing from the log. In seed 59 a PUT of ten bytes had replaced the log, which had not moved, and such a PUT is stored as it is.
The simulation's agent had sent it. A failed fetch leaves its copy empty, and it went on to add its line to that. It now sends nothing that is made from an empty copy. The check is unchanged.

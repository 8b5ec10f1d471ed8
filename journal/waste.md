# Showing the waste

## The problem
A planning team lost 40 attempts for each accept, nearly all on its board. The dashboard listed sessions, each with the same remedy: "split the shard, or read less".
That was the wrong one, since a split board moves the conflict to its listing. Observe mode said that 91% would be rejected, and not where.

## Where to count
| option | why not |
|---|---|
| In the log, as observe mode's totals are. | Each rejection would cost every replica an event, and the evidence is not known when the verdict is. |
| At the leader, beside the turns. | It hears only of contested writes, and loses everything at an election. |
| **At the node that answers.** | A restart loses its share. It has the loser's writes, which no other place keeps. |

Only the last was built. A table holds 1,024 shards for a minute, and drops its lower half when full. Counting a rejection took under 2 µs on a loaded machine, and an accept is not touched.
The ranking counts an attempt for every shard that it names. Dividing it among them would hide that the log stops 640 commits, though it is never the only cause.

## The evidence
The kind of a write says little: agents that cannot change send every change as a PUT. So a sample is three texts: the version that the loser read, what it made of that, and the version that beat it.
They are compared as sets of lines, or of the pieces between commas for JSON. That needs no diff, and is linear. Ten samples a second are enough, since a remedy needs only three.

Two first versions were wrong.

- **Patience** was advised if a rejection had been held until its deadline. On `hot-logs` only a tenth were, so it was not advised, though it helps there.
  Such a writer's GET is held too, and is served before its turn. What shows that is a second loss in a row, which ideal turns never give. With it the share is 36 to 72%, and under 25% once patience is on.
- **A session for each task** was advised for the team's board in observe mode, whose sessions were that already. The claim's read was carried into the final commit. An old read now counts only if the loser does not write the shard.

## Following the advice
Three nodes on shared cores, 150 s each, with `team` at `--load 3`. Where there are several figures, each is a run. No history was checked.

| workload | the advice | followed by | attempts per accept |
|---|---|---|---|
| `team` | board: parts, patience. Log: append, patience. In observe mode also budget: add, and specs: parts | `team-parts` | 18.4, 19.5 to 1.07 |
| | | `--patience 30s` alone | to 5.1 |
| `hot-board` | parts, patience, and in one run split | `--patience 30s` | 78, 78 to 13.7 |
| `hot-logs` | parts, patience, and split for some | `--patience 30s` | 2.63, 2.63 to 1.92, 1.92 |
| `hot-logs`, with appends | append, patience | not run | 2.76 |

After `team-parts`, what is left is put down to real conflicts in the popular specs, which is right. The writers of `hot-board` and `hot-logs` cannot read parts, so that advice was not tried there.
Patience saved the team attempts, but it finished one task where it had finished six and nine. So the remedies that remove a conflict come first, and that of patience says that tasks may take longer.

## Whole commands
`cluster set` replaces a flag's values, so advice that named one shard removed the others. The node now builds the command from the stored settings.

- One agent's 30 blind retries passed for 30 real conflicts. A repeat now counts as waste, and as evidence only against its session.
- The first commands also declared the team's popular specs as `sections`, which gains 4% and allows skew. A declaration now needs a tenth of all losses.
- Under enforcement the board hid the log and the budget: following the first command took the team from 0 to only 8 tasks a minute. Observe mode named all three at once.
- The gain is a range, since a node counts the attempts that name each shard, and not each set of shards.

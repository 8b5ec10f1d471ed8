# The settings that decide verdicts

## The problem
`--read-scope` was a flag of each node. After `cluster init --read-scope commit` and the `join` that it printed, one sequence of
requests got 200 on node 0 and 409 on node 1. `--turns` and `--key-retention` had the same flaw, for `not_your_turn` and `key_expired`.

The other flags stay with the node. The budgets prune through the log, so all nodes agree on what is pruned. The flags that say where a
session's name is can only turn an answer into a 400, never move a request to another session; `init` now repeats them in the `join` that it prints.

## Where they are stored
| option | why not |
|---|---|
| In `cluster.secret`, copied into each `node.toml` | Nothing could change them, and an edited file would disagree unseen. |
| In a system shard, like the tokens | Backups would carry it for nothing. But each node's copy is a second old, so two verdicts would remain for that second. |
| In the map (chosen) | It needed room in the map's and the archive's formats. The sequencer has the map, so it can check a commit against it. |

## A change during a commit
A gateway's map may be behind. Having `cluster set` wait for every node fails as soon as one is cut off. So a commit's evidence carries the
version of the rules, one byte, and the sequencer sends back one that names another. With that check taken out,
`TestANodeThatHasNotHeardOfAChangeDecidesNothingByTheOldRules` fails, and so does the plain change of scope on six nodes.

The check must come after that of the session's view: a gateway takes any answer but `Behind` as proof that its view was complete.
The same check, on an empty commit, gives a read of the settings that is not stale. Without it a node with an old disk would be refused
for a flag that agrees with the cluster.

A change is not retroactive. Ignoring carried reads after a change to scope `commit` would free blocked sessions at once, but a read that
was recorded while a commit was in flight is marked as carried too, and must count.

## Clusters of format 4
They stored no scope. Letting the first node to start store its own would, in the very case above, store `session` two times in three and
then refuse node 0. So each rule is stored separately, and only by a node that was given it. The defaults follow after five minutes, so
that a later node's flag cannot change a running cluster unseen. Until the retention of keys is stored no outcome expires, because a
node that asks for a day may be about to start.

## Flags that disagree
The node exits. Ignoring the flag with a warning would keep it up, but an operator who edits `node.toml` as before would believe in a scope
that is not in force. So that `cluster set` breaks no restart, `init` and `up` keep these flags out of the configs and commands that they write.
`up` with another value changes the setting and does not refuse: it did so before, and it speaks for the whole cluster.

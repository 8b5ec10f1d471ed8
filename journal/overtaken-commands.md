# A slow command that another has overtaken

## The problem
[A request that was held up](late-operators.md) is refused if its subject has changed. Three losses got past that: [a node that only lags](bugs/lagging-node-purge-erases.md), [two imports with one session](bugs/hung-import-undoes-later-import.md), and [a later command that changed nothing](bugs/hung-set-undoes-later-set.md).
All three guessed from the node's own state whether its operator had gone on elsewhere.

## What holds now
An operator who goes on runs another command, so we look for that.

1. **Every request has its command's age**, in `Command-Age`. A change also has [a stamp](bugs/command-through-balancer-undoes-later.md), so any node dates it by the command's first request, wherever a request was held.
2. **A command of over 500 ms does not undo an operator's change that came after its date.** Agents' writes count only if it was held up, as before.
3. **A command that changes nothing leaves a trace**, since it may be meant to overrule another.
4. **The change names what was checked**, so nothing comes between the two.

| command | what overtakes it | what it names |
|---|---|---|
| `rm`, `rm --purge`, `put`, `revert` | a version of the shard that is no agent's | the shard's version |
| `import` | with `--force`, the same. Also another import's note, which each unchanged file leaves for its folder | the shards' versions |
| `cluster set` | any change of the settings or nodes, or a `cluster set` that changed nothing | the rules' version, and the map's `Affirmed` |
| `cluster drain` | the same | the node's count of drains |
| `token trust` | [a trust that is given or ended, or an epoch's retirement](bugs/slow-trust-undoes-revocation.md) | the table's version |
| `trash purge`, `revert --session` | nothing. They leave what may have come after their date, and exit 1 | entries and versions |

On three real nodes we ran seven commands at a paused node and at one that lagged by 350 ms, each with a later command elsewhere. Before, 10 of the 14 undid it. Now none does.

## Options
| option | result |
|---|---|
| Count any change after 500 ms | [Refused most purges on slow disks](bugs/slow-disks-refuse-purge.md). |
| Count operators' changes however prompt the command is | Not built. Two scripts that write one shard would fail each other on a sound cluster. |
| Take the date from the first answer | First dismissed, since it is too late if a proxy has held that request. But the command knows its own age at that answer, and a stamp now works so. |
| One system shard that every command writes, on a condition | Not built. An import's eight batches would wait for each other, and unrelated commands would fail each other. |
| Raise the rules' version for a `cluster set` that changes nothing | Not built. Observe mode's report would begin anew whenever a script repeats its settings. |
| A random number for `Affirmed` | Built first. Commands overwrote each other's number, and four of six that ran at once timed out. A log time only rises, so one command's serves for another. |

More mistakes showed when we tried to break it. A `drain --undo` that changed nothing could pass for a real one, after a later drain: it now says that it is none.
A forced import of a busy shard counted its own tries as a wait for the leader, and so as held up. It also named versions three times, and so ran out of time at a lagging node. It now does so once.

## What is left
The first three are [an open bug](bugs/slow-command-undoes-later.md).

- A command's last try on a busy shard names no version, nor does a program that sends none. A later command that lands during that one commit can be undone.
- No commit has a condition on an import's note. An import that wrote nothing was undone when it came 3.6 s into another of 4.2 s, at a lagging node. At 1, 2 and 2.8 s it was not.
- `token resume`, commands on epochs, `cluster lead`, and the changes of the cluster that cannot be taken back are refused only if they were held up.
- Only the versions that the history has kept are looked at, up to 10,000.
- Until `finalize`, a `cluster set` that changes nothing leaves no trace, and a drain does not say that it changes nothing.

## Cost
- Of two slow commands that overlap on one subject, one may fail and have to be run again. It can be the later one.
- A forced import whose batch was applied but not answered is refused, if an agent then writes one of those shards.
- A node's dates of old positions are early by up to 1/32 of their age. So on a busy cluster a long import can be refused for an operator's write from just before it.
- A slow command looks at the history once more for each write. `put --force` first asks for the version, and sends its content up to three times.
  At the lagging node, with a shard that was written all the time, `put --force` took 21 s and `rm --purge` 76 s, in one run each.
- Version 10's map has one more field. Each folder that an import has left a note for has a system shard of 64 bytes. Agents' requests are not touched.

# An independent test of the operator's tools in release 10

A model that had written none of the product ran the unchanged programs of `05431d30` and of release 9. The machine's load was mostly 50 to 190 on eight cores, so nothing here says anything about time.

## What it found

| bug | how | after `d2b89087` |
|---|---|---|
| [cut-off-command-undoes-later](bugs/cut-off-command-undoes-later.md) | By reading. A reset, an import, `cluster set` and a drain each undid a later one, in 2 runs of 2. | Its script passes. **Through a TCP relay all four still do**, in 2 runs of 2, and a stale commit gets 200. With the node paused in place of the cut, none does. |
| [far-node-revert-leaves-writes](bugs/far-node-revert-leaves-writes.md) | Under load, with a node that lagged by 200 ms. Then 3 times of 3. | Its script passes. |
| [unrelated-import-fails-import](bugs/unrelated-import-fails-import.md) | By reading. 3 times of 3. | Its script passes. |

## Upgrades

| run | size | result |
|---|---|---|
| Three nodes up, back, up and finalized, under the whole workload of `bench/independent` | 285,385 requests | No loss or wrong answer beyond the known ones. 2,811 requests failed between faults; those that we looked at were 429s. One answer took 4.3 s. |
| Kills onto either build, with random faults and pruning | 811,367 requests | No new wrong accept. It ended before `finalize` and its audit, since a wiped node took over 60 s to refill. The feed had 12 pages with unknown commits; the four that we traced were unanswered ones, which the audit would have settled. Late answers, two 408s and the known false `expired early` were flagged too. |
| 24 nodes with a group, up, back, up and finalized | 4,677 requests | No wrong answer. After `finalize` they were not all ready within 60 s, and the last faults were skipped. The machine was starved, so this shows nothing either way. |
| Declared lists, logs, numbers and a dealt board, with purges, through nine changes of build and `finalize` | 1,382 accepts, 719 merged | Each is there once. No file had a purged text at the end. |
| 40 rounds of kills within 2 s of a start, 32 of them onto either build. Twelve `finalize`s that raced a node going back | 797 accepts | None lost. All twelve were refused, and changed nothing. |

**The 409s of `upgrade3`.** Three runs flagged three, all before the upgrade, on release 9.
Two are [reserve-rejects-child](bugs/reserve-rejects-child.md): a fork was rejected for version 0 of a shard that its parent had read by an MCP diff. They are groundless. The fix waits for `finalize`, which that scenario never runs, and the checker no longer excuses them.
The third was an `unread_target` just after a fetch that had taken a second at another node. That fits a node that was too slow to report, which was not proved.

## Commands and backups under faults

Three operators ran `put --force`, `import --force`, `rm`, `revert --session` and `trash purge`, and in two runs `rm --purge`. Others changed a setting, revoked tokens, and took exports and backups. A command that hung was left running or stopped.
Two followers wrote to a mock bucket that failed, cut short or delayed requests, and were themselves killed. The three runs had lag, cuts, pauses, power cuts and empty disks, or changes of build. One had five nodes and a group.

No command undid a later one in 896 looks at shards and 322 at settings. No token was judged wrongly in 2,167 uses. 44 exports and 17 restored backups matched the agents' commits, as did six moments of the bucket in the run without purges.
With a purge every few seconds the bucket was mostly gaps, which the followers reported. Those cuts were between nodes, which is why the runs missed the first bug.

A vouch passed beside a member whose packets were dropped.

## Not shown

- `give-up-bundles` never went ahead. One try met [its known refusal](bugs/uneven-stops-refuse-give-up.md), and in the other no bundle was missed. In the first, the status said to start nodes that were down, though all were up.
- Vouches that lose commits were not run. Pruning was not run with groups.
- Whether wiping ends under faults: the first run asked only one node, and the other had no text to look for.
- The 24 nodes should be run again on idle cores.

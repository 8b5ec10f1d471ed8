# Backup and restore

All runs: 3 nodes on loopback, 12 cores of a machine that other work kept at a load average of 70 to 135.
The times are poor for that reason; whether a backup succeeded does not depend on it much.

## One position, under load
A commit can write shards in several partitions, and replicas checkpoint at different moments. So neither copying the
databases nor listing and fetching gives a state that ever existed.

| option | verdict |
|---|---|
| A. Stop commits meanwhile | Not built. A full-size backup takes over half a minute, and requests have 4 seconds. |
| B. Pebble snapshots at a marker in the log | Not built. Every node would checkpoint 256 replicas at once, on the path that applies the log. Blobs would need pinning too, and a restart would lose the snapshot. |
| C. A fuzzy copy, then rounds of catch-up | Not built. The last round must still read old versions at one position, so it needs D anyway, and it converges only if the link is faster than the writes. |
| D. Read each shard's version at position P out of the history | Built. |
| E. D, and nodes hold the history for it | Built and kept (c1a10c1). D is that commit without the line `go g.Partitions.Hold(ctx, at)`. |

D and E ran alternately: 10,000 shards (150 MB), `swarm -w peak-rewrites --scale 0.05`, `--history-budget 32MiB`, and the
backup fetched with `curl --limit-rate 10M`. That is a small model of a large cluster behind a slow link.

| run | D | E | history on node 0 at the end, D / E |
|---|---|---|---|
| 1 | failed at 80 MB | whole, 14 s | 44 / 80 MB |
| 2 | failed at 132 MB | whole, 14 s | 55 / 75 MB |
| 3 | failed at 130 MB | whole, 14 s | 56 / 78 MB |

Agents got 365 to 368 accepts a second in all six. E costs some disk for a while, which is capped at 16 times the budget.

The hold is a lease that a gateway renews twice a second. It is not in the log, and a node that restarts forgets it. That is
safe because correctness does not rest on it. The trap is a shard whose oldest kept version is after P: it was either created
after P or trimmed, and the revisions cannot tell which. Guessing "created" would drop shards silently. So each replica stores how
far it has trimmed, and refuses a position before that. This is why D failed loudly above.

With `swarm --scale 0.1 --check` running and the leader killed 2 s in, a backup of 60,002 shards took 17 s. The checker found
nothing in 188,238 requests. It restored with another leader kill, and the 40,000 imported shards in it matched their files.
Agents' p99 in that run was over a second; with the machine so busy it does not show how much of that was the backup.

## What a restore must not allow
The first plan was to restore into a running, empty cluster: switch on `Settings.Restored`, jump the position, load. It has a hole
before the first step. The old agents are still retrying the same address, and an empty cluster would tell them "404, version 0"
and accept their creates. Switching a restriction *on* also races with gateways whose map is a moment old.

So a restore starts at the founding (`--for-restore`). The cluster is born closed, in quarantine and at a high position. The only
changes ever made lift a restriction, so an old map errs on the strict side, and the sequencer needs no jump.
It has since been given one, while the cluster is still closed: see [standby-restored-later-goes-back](bugs/standby-restored-later-goes-back.md).

**Sessions.** Backing up read logs would not help. Reads after the backup are lost anyway, and a session that began after it
cannot be told from a new one. We found no design that is both safe and open to new names without some word from outside:

- Marking only the backup's sessions as pruned misses exactly the newest.
- A timed quarantine fails the agent that thinks for longer. Time retires no read.
- Trusting only tokens issued since the restore does nothing for a cluster without tokens.

So the default is safe, and a reset or the operator lifts it. The token store commits through
throwaway sessions, which the quarantine would refuse too, so it resets each one first.

**Keys.** "Keys go with a pruned session" would have allowed dropping them. But the quarantine makes launchers reset their
sessions, and then a late retry would append a second time to content that the backup has. The backup carries fingerprints, 16
bytes a key. They never expire, so at 8,000 keyed commits a second they add 460 MB an hour to every later backup, by arithmetic.
That is the weakest point of this design.

**Versions.** A floor of the backup's position plus a gap has two holes. Restoring one file twice gives two clusters the same
floor, so the floor also rises with the clock. And a shard created after the backup, or deleted before it, would go back to version
0, so agents are shown the floor for it. Within the hour a rewrite of the read path lost that line, and the restore test caught it.

## Speed
| change | backup of 200,000 shards, one run each |
|---|---|
| one core for Zstandard, shards read through the gateway's cache | 40 s |
| four cores, and past the cache | 33 s; the serving node's memory went from 1.11 to 1.20 GB |

Two single runs on a busy machine prove little about the time. The cache was bypassed so that a backup does not fill it.

An import first reads each shard, to leave identical ones alone. That makes a second run take 12 s in place of 36, makes a retried
batch harmless without an idempotency key, and keeps a re-import from making every agent's reads stale.

## The commands' times before ba61e43

The docs now have 20,000 shards at ba61e43. These earlier runs are the only ones with ten times as many.

Wall time of the whole command, on `readgate up` with 3 nodes. The nodes and the command shared one disk and 12 cores of a 32-core
AMD EPYC virtual machine that was heavily loaded by other work (load average 70 to 135), so read these as upper bounds. Shards are
text of 2 to 50 KB, 15 KB on average, and the files to import were in the page cache. Two figures are two runs.

| command | 100 shards (1.5 MB) | 200,000 shards (3.0 GB) |
|---|---|---|
| `import` | 0.23 s | 36 s, 44 s |
| `import` again, with nothing changed | | 12 s |
| `export` | 0.08 s | 31 s, from a cluster of one node |
| `backup` | 0.11 s | 33 s, to a file of 0.93 GB |
| `restore --verify` | | 10 s |
| `restore` | 0.53 s | 42 s, 49 s |
| `ls` | 0.06 s | 0.53 s |
| `get`, `put`, `history`, `diff` | under 0.06 s | under 0.05 s |
| `why` | 0.05 s, for 1 read | 0.18 s, for 9,000 reads |

`readgate demo` takes 8.8 s, nearly all of it pauses.

# Keep what a tool or an undo removes

## The problem
Seven open bugs lost text in two ways. An S3 tool deleted a source that it had not copied, or `revert --session` erased the only copy of something that the session had moved.
The text stayed in the history for a while, but a busy node keeps as little as 30 s of that. With a history budget of 1 MiB, other writes were enough to lose both kinds for good.

Each had been met with guesses. Nodes remembered what rclone had listed, fetched and been shown, and refused deletes that looked like a skipped move. The revert [compared texts](moves.md) to prove that it erased no only copy.
The guesses took over 1,100 lines, and bred bugs of their own: memory that grew with each download, objects that rclone could not delete, and reverts that undid nothing.

The same commands were run against MinIO. Every one that lost text here lost some there too. So no server can tell these deletes from those on purpose, and the question became how to make them harmless.

| rule | why it lost, or won |
|---|---|
| A delete needs a whole fetch | That is rule 6 already, and the sessions that lost text had fetched everything. |
| A delete needs a surviving copy | It would stop every delete on purpose. |
| Give each shard of a commit its own date | `move --update` onto a target that is a second newer still lost 8 of 8. |
| Refine the guesses | Each earlier round had left cases open, and added a needless refusal. |
| Keep what is removed | Chosen. It needs to know nothing of what was meant. |

## Where it is kept

| option | why it lost, or won |
|---|---|
| A visible folder, written by a copy in the request | A trial did this, and saved every text. But agents could list and read it, the copy counted as a read and changed the request's digest, and the front had to ask for the version first. |
| Pin the old version in its replicas | It would copy nothing. But it needs a new format, so a cluster in mid-upgrade would have neither the guesses nor the trash. Trimming, repair, moves and both kinds of backup would each need a case for it. It was not built. |
| A system shard, written by the same commit | Chosen. Version 8 already replicates such shards, hides them, backs them up and restores them. |

The entry's name is its shard and version. A version is replaced only once, and the leader checks that it is still current, so the entry needs no claim of its own.
Who removed it, when, and its type are packed into the entry's content type, since the content may already be as large as a shard can be.
A first sketch had those in the name. That makes a listing cheaper, but `get --version` and each step of a revert would then have to search.

**Listing has no index.** It goes through a snapshot of all names. An index in the replicas would be a new format, and would need a migration for the entries from before `finalize`.
With 200,000 shards on three nodes and six cores, three runs of `trash list` took 0.5 to 0.6 s when it was empty, and 1.1 to 1.4 s with 20,000 entries. Purging those took 1.0 s.
That grows with the number of shards, and `revert SHARD` has 25 s for it. With millions of shards an index would be worth its format.
The leader's node sweeps only when an entry may be due, so an empty trash costs one pass a week, and one for each node after its start.

**Expiry goes by log time.** The first design asked the wall clock to agree, and the simulation [showed](bugs/wrong-clock-keeps-trash.md) that a wrong clock then kept entries for a year.

## Full disks
Refusing the delete only when blobs are refused would let the trash stop every large write. So an entry is always a blob, and a disk refuses that kind with twice its reserve still free.
On a real disk of 1,500 MiB, deletes were refused from about 300 MiB free, and writes went on. A purge of 707 MB had given 320 MiB back ten seconds later, and deletes passed again. The history keeps its newest 512 MiB in any case.

Two things would have broken `rm`. With full disks and an empty trash an operator could free nothing, so there is `--no-trash`.
And the manual's cure for a shard of which every copy is damaged is `rm`, which now needs the content. To give up after a timeout would be a guess, so it goes ahead only if every node denies having the blob.

## During an upgrade
The trash needs no new format, so each node fills it as soon as it is upgraded. Only the setting waits for `finalize`.
The first plan stopped there, and was wrong. An old node refuses a mistaken move by asking all nodes what they have seen of the tool, and an upgraded node has seen nothing. So a move with its source at an old node, and its target at a new one, passed with no copy kept.
Now one upgraded node follows the record while any old node is left, and copies from the history what lone deletes have removed. That comes about a second after the commit, and takes plain deletes too, since the record does not name the protocol. It can go once version 8 is no longer spoken.
`revert --session` sends its steps by a method that old nodes lack, since it no longer has the guesses that made them safe.

Beside real nodes of version 8, both directions of that move ended in the trash. The entries outlasted a rollback, a trim, and a backup by the old build, and came back from that backup.

## What it gave and cost
Twenty commands of rclone, the AWS CLI and s3cmd ran on three nodes. Eleven of them removed 73 texts that no object had afterwards. The history was then trimmed, and `revert SHARD` brought back all 73.
Two kinds of loss stay, since no delete reaches a node: [a local file that rclone deletes](bugs/rclone-dates-a-503-itself.md), and [a copy that a sync skips](bugs/aws-sync-skips-twin.md).
Nodes were also killed, paused and wiped during 5,277 acknowledged deletes. Afterwards each shard was whole in just one place.

- Some mistaken moves that got 400 now succeed, and must be undone.
- A delete reads and stores its content once more. The median for 4 MiB went from 3.6, 4.0 and 4.7 ms to 29, 34 and 46 ms, in alternating runs. For 200 bytes and 20 kB both builds took about 46 ms in that test, for a reason that was not looked into, which hid any difference.
- A delete frees no room for seven days, and no quota counts that. An agent that wrote and deleted in a loop could get all S3 deletes refused, until [sessions were given shares](bugs/one-agent-fills-the-trash.md).
- Each entry leaves the name of a deleted shard for ever, also in backups.
- A cut and a paste may be undone by half. That can reopen a task, or take a teammate's text out of the agents' sight until the operator brings it back.

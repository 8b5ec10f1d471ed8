# An independent test of full disks and the trash's shares

A model that had not written b81927c7 or bdc5206a tested them at ccdaba9c. Three unchanged nodes ran as processes, each on a file system of its own, of 1 GiB (tmpfs: 700 MiB).

## What held
Four agents read, wrote 20 bytes to 400 kB, and deleted by S3. Another program kept taking every free block or inode of one, two or all disks, at times with the reserves deleted. Meanwhile nodes were killed, stopped and started.
Each read was compared with the confirmed writes, and each confirmed delete was looked for in the trash. The content of each run's last 60 entries was compared too.

| run | rounds | confirmed writes | confirmed deletes | ready after room was freed |
|---|---|---|---|---|
| ext4 | 9 | 1,333 | 319 | within 1.5 s |
| btrfs | 8 | 701 | 170 | within 2.1 s |
| XFS | 9 | 1,187 | 291 | within 2.4 s |
| tmpfs | 5 | 1,023 | 217 | within 3.0 s |
| ext4, where an emptied node copies while its disk keeps filling | 5 | 4,550 | 1,072 | within 30 s |

No read was wrong, no entry was missing, and no file was set aside. No node exited unless it was told to. Large writes passed within 6.1 s of room in the first four runs. The slowest answer took 3.84 s.

## What broke
All three cost availability, and none lost data. Each passed without its trigger.

| find | how it showed | cause, as read |
|---|---|---|
| One low disk and a bad link stop the sound nodes | When a cut of the low node healed, the other two refused reads and commits for 4.9 to 5.7 s (3 of 3). With one link cut, about half of the requests to them were refused for all 30 s (2 of 2). | `Shortage.plead` takes no answer for no room. Its hearers believe it, and no later plea withdraws it. |
| `rm --purge` stalls all nodes on small full disks | After two shards in five were purged, all reserves were spent, and the nodes waited until room was freed from outside (3 of 3). Disks of 8 GiB passed. | A blob segment that is `due` is compacted without a look at the room. It can have 21 MiB to copy, and the reserve was 12.8 MiB. |
| One tight disk refuses deletes | That node refused a session after 48 MiB, and advised a purge. The same delete passed at another node (2 of 2). | `roomForTrash` goes by the gateway's own disk. |

## Leads
- While commits are refused for room, each operator's request waits for a round of 0.5 s. So `rm --purge` takes 0.5 to 1.1 s for each shard.
- A node that waits no longer pleads. With all three waiting, a read was admitted again, and got 200.
- Not tried: loss of power while full, more than three nodes, groups, a holder's share of the trash, a flood of cancellations, compactions that are put off until the database stalls its writes, and the time before `finalize`.

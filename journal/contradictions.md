# Where did the documents contradict each other?

Models that had not written the code listed every promise at `4921c91d`, in the requirements and in the manual, and found thirty pairs that disagreed. [Two earlier comparisons](bugs/contradictions.md) went the same way.
A model then read each pair beside the manual of release 10, the bugs' records and, where those left doubt, the code. Nothing was run for this table.

A page was changed where the page was wrong. Where the product falls short, the promise stays, and the shortfall is in [the known issues](../docs/known-issues.md).

| subject | the two statements | how it was settled, or why not |
|---|---|---|
| When a commit is saved | Only once it is acknowledged. It may be applied after a 503. | Both hold: only an acknowledgement lets a client rely on it. The guarantees say so already. |
| What "current" means | Reads are of the current versions. Parts, searches, declared shards and rule 12 are exempt, and each page named only some. | Promise 2 in the guarantees now names all four. |
| Guessed accepts | There are none. The manual lists wrong accepts, and a merge judges what a PUT "seems made from". | That judgement only rejects. The wrong accepts are **open bugs** or limits of the idea. |
| Unchanged agents, and storms | Agents need no change, and hot shards cause no storm. Keys and parts need a change, and slow writers waste attempts. | The protection needs no change, and the other features are optional. The storm is [KB22](bugs/KB22.md), which the README now names. |
| Attempts lost to replaced reads | At most two in a row. The design allows a third. | The promise stays. The third is a **shortfall**. |
| What replaces a read | Only a fetch after a decision, and never an error. Refusals and the feed need no decision, and a search's 413 replaces. | Rule 4 now names all three. |
| Ranges | One from byte 0 is a fetch. By S3 it must omit no byte. | Both: plain HTTP sends the whole shard, and S3 only the range. Rule 1 says so. |
| Byte for byte | A PUT stores its body. Merges, offers' marks and a receipt's line differ. | The API's row for PUT names the exceptions. |
| An unmoved declared shard, and `--show-changes` | A PUT is stored as sent, yet marks are taken out. Only declared shards are weaker, yet that flag covers all. | The page on merges says both. Showing changes lets no stale commit pass. |
| Changes of layout | Nothing is overwritten silently. A merge dropped "+ 5" turned into "- 5". | That was [a bug](bugs/merge-drops-indentation.md), and is fixed. |
| Reading a log | Another's append rejects the reader. A declared log stays current, but for "an append". | The first holds unless the log is declared. The second means the session's own append. Both pages say so. |
| Blind writers | They never see their races. They can get 429. | The page says "races with each other". The 429 is for another writer's turn. |
| MCP's notices | One stops others' calls, or only the first. It needs a 202, or is heeded after a 503. | It undoes every earlier read with its ID, and stops one call. Only a 202 is a promise: after a 503 its node keeps trying, and may be lost. |
| When a fetch helps | Once it is written, or once it is acknowledged. Each replacing fetch needs proof, or proxied ones do not. | The second of each, which the guarantees now say. |
| Errors, and clocks | Errors are JSON, and no promise rests on a clock. S3's are XML, and rule 11 has a window. | The API's page names S3. The guarantees already say what clocks date, and the window is [kb8](bugs/kb8-first-byte-window.md). |
| No rule becomes weaker | Release 9 let rclone's moves delete their source, and gave agents under TLS one more rejection. | **Not undone.** The moves are now a listed shortfall. The rejection is in the design's list of needless ones. |
| Overload, and the hour | Clusters recover, and carry 216 million reads an hour. A fleet can collapse, and no hour had run. | [The hour](fleet-hour.md) ran, and **missed its limits.** So did the return from an outage. Both are listed. |
| A lost leader | It costs 0.7 s. A stalled disk takes 3 s, and members may be 0.7 s apart. | The 3 s is when the node counts as silent, and its leader is not lost. But an election takes round trips, so far members are a **shortfall**. That is by arithmetic, and was not measured. |
| The p99s with a server down | They are promised, or only "meant". Measurements miss them. | The page on faults states the promise again. The miss is [**open**](bugs/contradictions.md). |
| A full log | All requests are refused at twice its budget. Other partitions go on. | `Peer.LogFull` leaves out the copied events of partitions that are down. The row says so. |
| When the next node may stop | After `/readyz`, or only with every node up. | The steps of an upgrade ask for both, and `/stopz` now answers the question. |
| A pair's reboot | Either can reboot without help. A pair can still wait. | The page names the case, which is [**open**](bugs/pair-needs-absent-member.md). |
| Restored tokens | `token resume` puts them in force. S3's must be issued again. | They work, except as an S3 secret by themselves, as the restore's steps say. The help now says so. |
| An issuer's withdrawn key | It works for five minutes. Known keys work while the issuer is down. | It works until nodes reach the issuer, with no bound. The page says so. |
| Exceptions to revocation | There is one. A retired first admin token can also vouch at a node that missed its retirement. | The page on access and the **open** bug's row name both. |
| What goes to the trash | Also what `sync` removes. The help names only S3 deletes, `rm` and `revert`. | The first. The help now names it. |
| A purge on full disks | It works. It takes free room, and a full node exits. | A full node now runs on a reserve, and a purge works while that lasts. The page says so. |
| Commands on nearly full disks | They go on. `rm` and `revert` get 503 much sooner. | Those two need room in the trash. The design says so. |
| The default of `--tokens` | The help of `cluster init` and `join` says `auto`. The manual says `required`. | They write `required`. The help now says so. "Anywhere but `up`" and "off loopback" agree for that reason. |
| When a follower exits | Only at its start. Also while it runs, beside another cluster's. | The first is about outages alone. The page says so, and that both followers may exit. |


## Two faults that were seen on the way

Both ran on real nodes, at `afc7b9a4`. Neither has a test, so both are among the shortfalls.

| fault | what was run | result |
|---|---|---|
| Parallel rejections get different receipts. | One session sent two stale PUTs at once with `Prefer: diffs`, to one node or to two, and then echoed each one's receipt in turn. | The receipts differed in 59 of 60 trials, and the first echo was rejected in 44. Its second echo always passed. |
| `rm --no-trash` frees no room, though a 503 advises it. | One node had 130 shards of 4 MB on a disk of 700 MiB. Sixty were removed in that way, and then 40 were purged. | The first freed nothing in 40 s, and the purge freed 139 MiB. A node keeps 512 MiB of old versions whatever its room (`AgelessHistoryBytes`). |

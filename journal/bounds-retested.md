# The bounds on one client, and commands' stamps, tested again

An independent test by a model, of 9a74b85e to 06cc837e, a593b36d and a0bf83d4. It ran the programs of 9eb756ea as separate processes, on one busy machine.

## Finds

None needs a fault. Each repeated, and passed with its trigger left out.

| name | what happens | cause | control |
|---|---|---|---|
| trim-of-busy-shard-never-passes | A PUT that removes most entries of a declared log or list got `unread_target` 30 times in 30, each after a fresh fetch, also with `If-Match`. Another agent wrote between the attempts, never within one. Beside a steady writer, turns let an edit through at the 10th attempt, and no trim in 40. | `WasFetchedAgain` (282f5b1c) needs the very version of the refused PUT. | With no other writer the second attempt passes. Release 9 passes the first. |
| omission-passes-in-unparsed-text | Past 100,000 lines or items, a PUT that keeps one long entry and leaves out the others gets 200. It lost 20 sections of 21, and four integers of five. | `CheckKeepsMost` then counts lines or items, and not entries (6ce7c732). | It is refused at 50,000, and before that change. |
| slow-stamp-leaves-reads | Over a link of 0.8 s each way, `session reset` reports success and leaves a read made 0.2 s before it began. That rejects the next agent, and permits no overwrite. `cluster set` is refused for one that ended before it began. | A stamp's date is early by its way back, and is used once the round trip is over 0.5 s (a0bf83d4). | It passes at 0.1 s, before that change, and on release 9. |

Two smaller things:

- docs/merges.md says that a log's appends merge past 100,000 lines. With `--merge-id`, or with no final line break, they get `stale_read`. Release 9 merged both.
- A session that has held a text past the limits can lose two more attempts than one that has not.

## What held

- **Stamps.** A proxy sent each request to the next node, through four kills of the leader. All 48 resets with a launcher's token ended their reads, 12 of them within a second of a kill. A `sync` with an agent's token went on throughout. `put`, `rm`, `cluster set` and `token issue` passed in all six rounds. Commands passed at each step of an upgrade from release 9, and so did `finalize` and a restore.
- **Old data.** A list of 100,500 lines and an object of 71 levels, both merged by release 9, were written after `finalize` within two attempts.
- **Unpacking.** 24 forks and joins of 3,000 reads had 1, 3, 40 or 400 of them rewritten. Each rejection named just those. With one left stale, all 18 that were tried were rejected, and they passed once it was fetched.
- **Joins** of 3,000 reads took at most 0.06 s with a node paused.
- **A pipeline** of 600 PUTs, sent as a majority was paused for 5 s, got 503 for each, and none was stored. The first answer came after 3.8 s, and the last after 5.0 s.

## Only read

JWTs' signatures, the waits for tokens, and blame. Only a panic can set off blame, and no request was found that causes one. There was no long run under load with a checker.

## Leads

- A commit whose wait for tokens is cut short may not be noted as a first copy, since `FindSession` can be cut too.
- A large commit on a small node may never get a hold for its turn, now that holds may have only half of the buffers.
- `Weight` lets 27 short-lined texts reach the 64 MiB of one commit. `checkOrigin` then skips `CheckKeepsMost`.
- An imitated mark of an offer may be stored in a text past the limits, if any open entry comes before it.
- An empty PUT of a list that is `[` with one deeply nested item and `]` got 200. No control was run.

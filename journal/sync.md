# Keep a directory in step, and guess nothing

[A later design](sync-origins.md) replaces what this says of git and of the merge.

## The problem
A trial with a git repository found no safe way for people to work beside agents. `import` deleted nothing, failed for ever once an agent had edited a shard, and needed an admin. `export` refused a work tree.
After a change of branch, an import [erased an agent's work](bugs/import-after-branch-switch.md).

## How it talks to the cluster

| option | why it lost, or won |
|---|---|
| The agents' API, in one session | Every file is a read. Any unrelated change rejects the next write, and 10,000 files prune the session. It would be dealt offers, and has no trash. |
| The same, with a session for each write | It leaves a tombstone for each save, and a listing has no versions. |
| The operators' routes | They need an admin, and the history says `(put)`. |
| A new right, `--sync` | It changes the table of tokens, so it would wait for `finalize`. It would also guard nothing; see below. |
| Three routes of its own, open to a folder's token | Chosen. No format changes. None of the others was built. |

Unrecorded reads and unchecked writes look like a way around the rules. But whoever can send a request with no session can also send each with a new one, so the routes give such a caller no new power over reads.
An agent is held by its URL, token, proxy or connection, and each of those gives the request a session. So a request with a session is refused.
Operators' commits skip folders' quotas and full disks, and their routes skip a holder's rate. All three now hold for sync. Turns do not, so a person never waits behind a queue of agents.

## Deciding
`decide` sees the file, the shard and their base. The feed, the watcher and the stamps only say where to look, so a missed or a false event costs time and nothing else.

The base's content is kept in the directory's own Pebble database. The cluster's history may reach back only 30 s, and `.readgate-versions` would be written whole for each save. Pebble also gives the lock. An export's versions still seed the first pass.

| merge | result |
|---|---|
| `udiff.Merge`, which was already a dependency | Its source puts two insertions at one place in a row, and merges changes that touch. Git calls both conflicts. |
| `epiclabs-io/diff3`, with Myers's diff | Chosen. In 600 random merges of a manual's page, it and `git merge-file` both merged 435, all to the same bytes, and both refused 141. Only git merged 20, and only it merged 4. |

A file of which every line has changed took 1.1 s at 10,000 lines, 3.9 s at 20,000 and 25 s at 50,000, on a loaded machine. The limit is 20,000.

**The conflict's copy** could have gone beside the file. But deleting it settles the conflict, so `git clean` would have settled all of them for the older text, and `git add -A` would commit them.
The copy is never refreshed: its reader vouches for the version that they saw, and later changes are merged on top.

**Going back.** Any earlier base is a conflict, and mostly stays one through further edits, since those still undo what came since. With an editor that saves by itself, one undo would then stop a file for good. So a conflict that takes back only the directory's own changes ends at the next edit.

**Replacing a file.** To compare and then rename loses a save that comes between the two. To rename it aside first leaves a moment with no file, which a kill turns into a deletion. So the new content is swapped with the file in one call, straight into the trash, and what came out is compared afterwards. That rules out NFS.

## Wrong guesses
- **That a lost answer needs only the sum of what was sent.** The seeded test cut a pass after a merge's commit, and the person's next edit then conflicted with their own last one. The record now has the content that is on its way. If the other side includes that change, it becomes the base, whoever wrote it.
- **That `HEAD` shows a change of branch.** On real nodes, `git switch -c review; git commit; git switch main` ran between two passes. `HEAD` was as before, and an agent's new shard went to the trash. Sync now reads the log of `HEAD`, and asks git which files' work was left behind.
- **That an empty folder stays empty.** An agent's new shard would have been written into it, and the deletions then sent. Those conflicts are now recorded first, and a pass waits while files are going.

## Figures
Three nodes ran as processes on the same machine, whose load was about 100 on 32 cores. The runs with 200,000 files had six cores of their own, and a shared disk.

| what | result |
|---|---|
| a save, until an agent reads it | 0.19 to 0.23 s in 20 tries, of which 0.15 s is the wait for the editor to finish |
| an agent's commit, until it is in the file | 0.06 to 0.10 s in 20 |
| a pass over 200,000 unchanged files | 1.2, 1.3, 1.3, 1.8 and 2.3 s; the last two followed the first copy. It took up to 170 MB |
| the first copy of those | 14 s up; 60 s down, with a sync to disk for each file |
| two syncs killed 71 times, and a node once, during 300 edits by two people and an agent | every last edit was on all three sides, with no conflict |

Of 80 variants of two files as people save them, 72 gave the clean result. Six were conflicts, as in git: lines that end in CR alone, a zero byte, and an empty base. Two failed in the test's own script.

## What remains
- A rename is a deletion and a creation, so an agent's edit of the old name is a conflict, where git would carry it over.
- An editor's stale buffer cannot be told from an edit. Nor can a slow `rm -r`, with pauses over 0.15 s, be told from deletions on purpose. The trash has both.
- The directory's trash is bounded by time alone, so a large shard that changes all day takes much room.
- Sync stays with the URL that it was given.

# Send only what is known to be made on the shared text

## The problem
[Sync](sync.md) took any changed file for an edit of the last shared text, the **base**, unless one of its guesses about git said otherwise. Independent tests found 14 ways past those guesses, and 33 of their 360 short histories of everyday git commands went wrong.
Each could have had a case of its own. But the list of what git can do has no end, so the guess was turned round.

## Two questions
**Was the file made from the base?** Package `worktree` answers, from the cheapest evidence to the dearest.

| evidence | what follows |
|---|---|
| No git command has taken a lock since the file last held the base | a person's edit |
| The file has the same birth time. Git never writes into a file: it unlinks it, and makes another | a person's edit, whatever git has done meanwhile |
| `HEAD` has moved other than by a commit, or the stash has changed | The file must have all that the base had beyond the commits' fork |
| Only commits, or commands that leave no trace but a lock | It must not look like an edit of any text that git has for it. One line of the base which that text lacks clears it, since nobody types an agent's line again |

Where a repository stood is a **mark**. A pass that has looked at every file stores one for each work tree, and a file that is in conflict or was left out keeps its older one. A stale mark only casts more doubt.

**Has the change reached the shard before?** Git cannot know that, so the node gives sync the shard's kept history. Changes are compared by lines, since a merged change equals no version. A line that occurs once is known anywhere, and any other by the nearest unique line above it.
All of the change was there: nothing is sent. None: it is sent. Some, or the history is too short: a conflict. At most 256 versions or 64 MiB are fetched, and nothing for an uncommitted edit.

## Options that lost
None of these was built.

| option | why |
|---|---|
| Doubt every file after any git command | `edit; git commit; sync --once` would be a conflict. |
| Take the nearest of git's texts as the true base, by edit distance | After a stash, a person who deletes two lines that an agent has deleted too is nearer to the base, and the agent's new line is lost. |
| Go by the times in git's index | `git add` overwrites them, so `restore; edit; commit` leaves nothing. `restore --source` never sets them. |
| Merge an edit on top of a stashed file, from git's text | The result would depend on whether a pass came between, and edits on an old branch would flow into the cluster. |
| Doubt every committed change of a shard that has moved | It needs no history, and makes each commit beside an agent a conflict. It is what remains with a node of release 9. |
| Run `git merge-file` | The node merges too, and sync must work without git. |

## Wrong guesses
- **That what descends from a commit was made on it.** A merge can drop a line of either parent: [merge-in-git-erases](bugs/merge-in-git-erases.md). The first fix guarded only agents' lines, and the second random test then lost a person's.
- **That a visit to another branch casts lasting doubt.** An existing test goes there and back, and then edits. A checkout or a commit whose text is the base now starts the inquiry afresh. That at first forgot the text before the commit, and 1 of 400 random histories restored it.
- **That the index changes only when files do.** With `git status` every 50 ms, as from an IDE, the first `sed -i` of an agent's new line was a conflict. While sync follows, the watcher now tells an editor's rename from git's unlink.
- **That the safe way to pull is to commit and keep one's own side.** Only if the clone is in step: a lagging clone's merge drops what the other has, and its colleague gets conflicts. The manual says to sync first.
- **That the random test had found most of it.** An independent tester found twelve more, with commands and files that its histories do not draw. Each has a record in [bugs](bugs), such as [sync-drops-pulled-change](bugs/sync-drops-pulled-change.md).
- **That those fixes were free.** A second tester found a loss and six needless conflicts or dropped edits among them, such as [sync-like-line-erases](bugs/sync-like-line-erases.md). Between an editor that renames and `git restore`, with no watcher, only the text can tell, and each rule for that errs on one side.

## The merge
A merge that picks one diff for each side can [invent a line](bugs/sync-merge-adds-a-line.md). Package `lines` pairs only what every shortest diff pairs, so its result does not depend on the pick.
In 40,000 random merges with runs of equal lines, `git merge-file` merged 26,587 and this 23,535. Wherever both merged, the bytes were equal. Twice only this merged: one side had all of the other's changes, git's two diffs disagreed about them, and the result was that side's text.

## Figures
Three nodes ran as processes on a busy machine.

| what | release 9 | now |
|---|---|---|
| histories of 50 steps that broke the rule | 17 of 60 | 0 of the last 250; earlier builds failed 1 to 3 in 400, as above |
| histories of commits and pulls with a conflict or a changed shard | 11 of 60 | 1 of the last 250, a needless conflict (seed 7216; 6337 showed one earlier) |
| a save, until an agent reads it, in 12 tries | 0.19 to 0.23 s, measured earlier | 0.20 to 0.29 s |
| the same, with `git status` every 50 ms | not measured | 0.72 to 0.92 s |
| a first upload of 10,000 fresh files, three times in turn | 1.2, 3.2, 1.2 s | 3.5, 4.2, 5.0 s, for a sync of each |
| a pass over them, unchanged | 0.23, 0.22, 0.24 s | 0.17, 0.22, 0.33 s |
| their first download | 6.5, 4.6, 5.5 s | 5.7, 5.2, 7.1 s |

## What remains
- **Needless conflicts.** With sync off, an editor that saves by renaming, a git command since the last pass, and a rewording of every line that git lacks: those leave the same bytes as `git restore` and an edit. A pulled removal of a line that was written in the cluster is always one.
- **What leaves no trace counts as an edit:** [git-clean-deletes-new-shard](bugs/git-clean-deletes-new-shard.md). So do [some restores](bugs/sync-restore-source-deletes.md).
- The search of git's texts covers the newest 200 commits, and 32 versions of a file.
- Sync's record has format 2, which release 9 refuses. After going back, delete it.

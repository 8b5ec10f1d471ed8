# unreadable-dir-eats-memory

Status: fixed. No release had it.

**Found by** the independent test of the fixes to stores and vouches, by a model.

**How it showed.** A node was started on a directory that belonged to another user, or whose own block was damaged. It logged nothing, never exited, and had 1 GiB after 30 s with `--memory 128MiB`.

**Cause.** The fix of [kill-while-setting-aside-hides-bodies](kill-while-setting-aside-hides-bodies.md) looks into `anew.moving`, and then into that folder's own. It took any error but "no such file" to mean that the folder exists, so it went deeper for ever.

**Fix.** It goes in only if `stat` succeeds. Any other error ends the start, and names the directory. The other descent, in `homeOf`, already needed a success.

**What lost.** Leaving the error for the stores to meet. After a passing error they could open without the files that wait in that folder.

**Cost.** None.

**Test.** `TestADirectoryThatCannotBeSearchedEndsTheStart` in `internal/node`.

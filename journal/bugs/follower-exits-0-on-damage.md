# follower-exits-0-on-damage

Status: fixed.

**Found by** the independent test of backups, by a model.

**How it showed.** A follower had found a damaged segment, and was stopped before its new base was finished. It exited with 0, though the last commits could not be restored.

**Cause.** At its end the follower looked only at the objects' names.

**Fix.** It runs the same check as gives the age, with a fresh list. That reads whatever the latest moment needs and has not been read. It then reads the rest again for up to 5 s, which covers all of a small place.

**Cost.** A stop takes up to 5 s more, and far longer if the follower has only just started on a large place. The commits are saved first, so a supervisor that kills it then loses nothing.
In a large place, rot that changes neither size nor time, in an object read within the last 6 hours, can still pass. `restore --verify` reads everything.

**Test.** `TestAFollowerThatStopsFailsUnlessTheLatestCommitsCanBeRestored` in `internal/cli/transfer` failed before, for bases and segments that were cut short, unreadable or scrambled.

# stash-and-pull-erases

Status: fixed.

**Found by** the independent review of the manual and the journal, by a model.

**How it showed.** After a stash of an agent's change and a pull of that file, the shard lacked the change until the stash was popped. The manual admitted it.

**Cause.** The pulled text was new to the directory, and no committed work had been left behind.

**Fix.** It is a conflict, like [a reset](reset-to-origin-erases.md). The conflict is weighed again after each later move or change of the stash, so popping it sends the pulled change and ends the conflict.

**Siblings.** `git pull --autostash` does all three at once.

**Test.** `TestAStashAndAPullEraseNothing`, in `internal/cli/mirror`.

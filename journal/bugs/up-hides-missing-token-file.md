# up-hides-missing-token-file

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** An `up` directory was moved with the admin token's file in it. `up` then said only that a node had stopped.

**Cause.** `up` checked the nodes' settings before it added those that it remembers, and the file is remembered by its full path.

**Fix.** It checks what it remembers too, before it changes anything. The message names the file and the flag to give.

**Cost.** None.

**Test.** `TestUpNamesARememberedTokenFileThatHasGone` in `cmd/readgate` failed before.

# backup-hangs-on-frozen-node

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `backup` waited without end, and in silence, once its node had been stopped with SIGSTOP.

**Cause.** The commands' client bounded only the wait for an answer's headers. The kernel of a frozen process keeps its connections alive.

**Fix.** Every connection of that client fails after two minutes in which no byte has moved. That replaces the limit on the headers.

**Siblings.** `export` reads a body in the same way, and `import`, `put` and `restore` could hang in their uploads. All use that client.

**Cost.** None for a transfer that is slow but moves.

**Tests.** `TestASlowAnswerIsReadUntilItsNodeFreezes` and `TestAnUploadToAFrozenNodeEnds` in `internal/cli/admin`.

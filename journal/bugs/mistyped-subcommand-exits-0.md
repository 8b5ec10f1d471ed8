# mistyped-subcommand-exits-0

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** `cluster rm 3` and `token delete ID` printed the help and exited with 0.

**Cause.** Cobra refuses an unknown command only at the root. Beneath it, a command that cannot run prints its help.

**Fix.** One walk over the tree of commands makes every group refuse arguments. A group with no subcommand prints its help and exits with 1.

**Siblings.** `completion bsah` did the same. `swarm --check` that was interrupted did not say that nothing had been checked, and now fails with that message (read, not run).

**Tests.** `TestAWrongSubcommandFails` in `cmd/readgate`.

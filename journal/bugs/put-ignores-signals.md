# put-ignores-signals

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** `put` with no file waited for standard input, and neither Ctrl-C nor SIGTERM ended it.

**Cause.** `main` caught both signals for every command, and a read of a pipe or a terminal does not watch a context.

**Fix.** Signals are caught only by the commands that have something to finish. `import`, `export`, `backup` and `swarm` tidy up, and a second signal ends them. `up` and `node` drain. All others end at once.

**What failed.** The suggestion was to let a second signal kill any command. I did not build that for `node`: on Ctrl-C it gets one signal from the terminal and one from `up`, and would never drain.

**Siblings.** `restore` from a pipe and `cluster join --secret /dev/stdin` read in the same way, and are in the test.

**Cost.** A command that is interrupted ends by the signal, and not with status 1.

**Tests.** `TestACommandThatWaitsForInputEndsOnASignal` in `cmd/readgate`.

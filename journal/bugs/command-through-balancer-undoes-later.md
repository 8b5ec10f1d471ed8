# command-through-balancer-undoes-later

Status: fixed.

**Found by** the independent test of the operator's tools behind network cuts, by a model.

**How it showed.** A command went through a TCP relay, whose node was cut off for 3 s. The operator went on at another node. When the cut healed, the first command landed with exit 0.
A `session reset` wiped the next agent's reads, whose stale commit then got 200. An `import --force`, a `cluster set` and a `cluster drain` each undid their successors.

**Cause.** [The last fix](cut-off-command-undoes-later.md) still dated a command by its requests' ages, which lack the time for which they are held. A relay accepts at once, so it hid the whole cut.

**Fix.** A node answers a command's first change only with a stamp, which has its own clock and the leader's. The command sends the change again, with the stamp and its own age when the stamp came.
So any node can work out a time before which the command had not begun. One that can read neither clock, after an election, gives a new stamp. The nodes' table of commands and the client's hook on its connections are gone.

The stamp is given after the barrier, so the leader's clock is known well. Routes that work without a leader give none. Nor do nodes of the last release, which ignore the header, so the same client serves for all.

A stamp's date is early by the time that the stamp takes to reach the command. If that always counted, a far operator's script would be overtaken by its own last command.
So the date by the age is kept if the two differ by at most 500 ms, which is less than anyone waits before going on. Whether a command is slow is always counted from the stamp's date.

**Options.** None of these was built.

| option | why not |
|---|---|
| A harmless first request to a route of its own | It needs a new route for every kind of token, and after an election a node must still be able to refuse a date. The refusal alone does both jobs. |
| Only the node's own clock | Behind a balancer that takes turns, a command would need a stamp from every node. |
| Only the leader's clock | A node that lags knows it roughly, so commands there would be dated early. |
| Wall clocks | A node whose clock is wrong would hide a wait, or refuse every script. |

**Cost.** A command that changes something takes one more round trip and barrier. Its first body is sent twice, and for an import so is each batch that is in flight before the first stamp. No time was measured.
If a proxy repeats a `cluster set` that was applied over 500 ms before, the repeat is refused as overtaken, now at any node.

**What is left.** [Some commands do not go by their date](slow-command-undoes-later.md). A program that sends no `Command-Stamp` is dated by its first byte, as an agent is.

**Tests.** `TestACommandWhoseChangeAProxyHasHeldUndoesNoLaterOne`, `TestAStampDatesARequestThatTheNetworkHasHeldAtAnyNode`, `TestAStampFromBeforeAnElectionIsReplaced` and `TestAScriptsLastCommandDoesNotOvertakeItsNext`.

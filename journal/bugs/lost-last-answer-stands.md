# lost-last-answer-stands

Status: fixed.

**Found by** the simulation, in its first 300 seeds over HTTP.

**How it showed.** A GET said `Connection: close`, as Python's `urllib` always does. The network lost its answer, and its client gave up and closed.
The client's blind PUT, 200 ms later, was accepted. Without that header it got `unread_target`.

**Cause.** A client's end of stream acknowledges all that has reached it, so bytes that are then unacknowledged were lost. But after such an answer the node has ended
its own stream, and the kernel counts that as a byte. The node could not tell a lost answer from two ends that had crossed, so it waited half a second for a retransmission.

**Fix.** The end of the node's stream no longer counts as unacknowledged. The answer is taken back when the client's close arrives.

**Cost.** Two more system calls, if exactly one byte is unacknowledged when a connection ends.

**Tests.** `TestTheModelReportsWhatLinuxDoes` in `internal/verify/sim/kernel`, and the simulation's `dropFetch`.

# stall-ages-reset

Status: fixed.

**Found by** the independent test of the fixes to dropped answers and refusals, by a model.

**How it showed.** A client closed its connection with a first fetch unread, 70 ms after the answer, while the node was paused for 1.2 s. Three seconds after the pause, the session's blind PUT was accepted. Version 7 has the bug too.

**Cause.** A reset takes a fetch back only within a second of its answer. The node measured that up to the moment at which it noticed the reset.

**Fix.** The kernel does not say when a reset came. So it is dated by the last poll that found the connection open.

**Cost.** A client that has read its answer, and resets the idle connection during a stall that began within that second, must fetch again.

**Test.** `TestResetThatComesInAStallIsDatedByTheLastPollBeforeIt` in `internal/net/socket`.

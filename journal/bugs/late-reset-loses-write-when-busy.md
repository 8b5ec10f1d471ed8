# late-reset-loses-write-when-busy

Status: fixed.

**Found by** the independent test of the fix of [late-reset-loses-own-write](late-reset-loses-own-write.md), by a model. `6f358d0` has it too.

**How it showed.** As that bug, if the session was idle while the reset waited, and any other session committed during the upload: 522 and 629 stale accepts in 800 sessions.

**Cause.** If a session has not changed since a request arrived, the request is dated by the position at which its node looked. That ends the same reads, but it was now also taken for the reset's earliest arrival. The first fix's test had no other traffic.

**Fix.** A reset always carries the start of its span. The tester proposed that line, and checked it with a random test too: 0 of 240 writes lost their read, against 23 of 840.

**Cost.** None.

**Test.** `TestWriteThatArrivedAfterALateResetIsAReadInABusyCluster` in `internal/node`, which failed before.

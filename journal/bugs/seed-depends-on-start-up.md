# seed-depends-on-start-up

Status: fixed.

**Found by** `TestASeedRepeatsExactly`, on a busy machine.

**How it showed.** About one run in ten of a seed gave another log, and always the same other one.

**Cause.** Two packages draw hash seeds as they start, and the blob table's decides the order of its walks. They came from the thread's own generator, before the simulation's took over.
How far that generator had got seems to have depended on timing. We did not trace which draw varies.

**A wrong guess.** The arena makes the first real system calls of a simulated node, and Go's monitor gives the processor to another goroutine during a slow one. The simulator now forbids that too, but one run in 16 still differed.

**Fix.** The first goroutine draws from the simulation's generator. Then 60 runs of 60 began alike, on busy cores.

**Test.** That one, under load.

# A sound seed fails on a slow machine

Status: fixed.

**Found by** CI, on `d6c2ca4`. The same commit had passed on another machine.

**How it showed.** Seed 15 failed with `cpu limit exceeded`.

**Cause.** A run could use 90 s of CPU, which was meant to catch [a loop of retries](sound-seeds-failed.md). Seed 15 is sound, and took 64 to 73 s on the machine where it passed.
CPU time is not a property of a seed: it grows with a slower processor, and with a busy neighbour on the same core. The test made that worse, by running 64 seeds at once beside all other tests.
The limit had already failed a sound seed once, and keeping it was the mistake.

**Fix.** The limit is now a count that the seed alone decides: 12 million wake-ups of goroutines. Twenty seeds made 37,000 to 134,000 for each second of CPU on a busy machine, and a quiet one is about half as fast again. So that is about the old limit for a tight loop, and [more for a costly one](../strictness.md#changed-tests). Seed 15 makes 2.7 million.
Only the limit for one simulated second still goes by CPU, since a goroutine that spins counts nothing.

`go test` now runs four seeds twice, where it ran two for each core and those four twice more. CI's next step runs the same seeds among its 640, so it ran them twice for nothing.

**Tried.** Making seeds cheaper. The profile of two seeds is flat: `memmove` has 4.6%, and no other function 2%.

The count was also printed in each log, and two runs of a seed then differed by one wake-up in 500,000. It included goroutines outside the simulated world, which is the likely cause. Those no longer count, and only a run that fails prints it.

**Test.** A loop that sleeps for a microsecond, put into a run as a trial, fails it.

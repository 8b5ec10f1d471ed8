# simulation-collects-without-end

Status: fixed.

**Found by** one seed in about 1,500.

**How it showed.** The seed ended with `signal: killed`, at the limit of 90 s of CPU that is meant for a goroutine which spins. Run again, it gave another log, and passed.

**Cause.** A killed process is only frozen, so it keeps its memory. This seed started about 150 processes, and had 1.2 GB live. `GOMEMLIMIT` was 1 GiB, so Go collected garbage without a break, over 100 times.
That took the CPU time. It also changed the order of the goroutines, which the run's own collections do not.

**Fix.** `GOMEMLIMIT` is 4 GiB. Two runs of the seed then took 48 and 49 s of CPU, and gave the same log. The heap peaked at 1.8 GB. The limit on CPU is as it was.

**The limit.** That limit counts the whole run, so this seed would reach it on a machine that is half as fast.

**Test.** None of its own, since a seed is another run on another source.

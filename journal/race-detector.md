# The race detector and fake time

## The problem
One run of a new test of elections under `-race` died with SIGSEGV inside the detector, with no frame of ours on the stack. A test that fails by chance can keep a sound change out.

In Go 1.26.8 all timers of a `testing/synctest` bubble share one context of the detector, and a `select` on a timer that is due uses it from a second thread. That looks like [Go's issue 78156](https://go.dev/issue/78156).
A test of eight lines with nothing but tickers crashed in 5 runs of 12 with eight CPUs, and in none of 12 with one. Our own tests were seen to crash only that once, so their rate is unknown.

## Options
| option | result |
|---|---|
| Move the test's messages off the tickers' instants | No crash in 24 runs, but every other test has the same hazard. |
| Run a crashed test again | That would hide a real failure by chance too. |
| One CPU for each package | `internal/node` alone takes 31 minutes of CPU. |
| **One CPU and one process for each test** | All 835 tests of 29 packages passed, on a machine with a load of 130. |

## The cost
With one CPU, goroutines interleave in fewer ways. The detector goes by what synchronizes them, not by what ran at once, so it still finds most races. It no longer sees a race between two tests. The same tests run on all CPUs without it.
The command's own tests keep all CPUs, and run one for every four cores at a time. One after another they took over seven minutes, the longest step of the checks.

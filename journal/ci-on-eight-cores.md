# CI on eight cores

## The problem
The checks were written on 32 cores, where they took 17 minutes. They now get 8 cores and 90 minutes, and had never run there. They also stopped at the first step that failed, so each run showed one problem.

## Where the CPU goes
We ran the old `.ci/run` on a clean clone of `f30e2a83`, and sampled its processes. Other work kept the 8 cores at a load of 60 to 110, so the CPU below is a little high, and no wall time means anything.
That run ended before the race detector's step, which is estimated: three tests of `internal/node` took 6.4 s with the detector and 0.8 s without.

| step | core-minutes |
|---|---|
| installing, with the linter's build | 5 |
| compiling, the linter and `go vet`, in three modules | 15 |
| the simulation's build, and 160 seeds at about 13 s | 37 |
| the fault tests, whose agents run by the clock, and so cost more when starved | 36 |
| the tests of `node` | 15 |
| those of `sim`, `httpapi`, `check`, `cmd/readgate`, `turns` and `rejoin` | 5, 3.5, 3, 3, 3 and 2.7 |
| the other tests, and linking | about 12 |
| compiling for the race detector (7 for `node` and all that it uses) | about 12 |
| the short tests under it | about 170, of which `node` is over half |

So the least for 8 cores is about 40 minutes, and half of that is the race detector.

## What failed
We expected starved tests to fail by the dozen. None did: `httpapi` reached the limit of 30 minutes, and we ended `node` early, but neither had a failed test.
The one failure was [a loss of data in the product](bugs/ready-before-its-checkpoint.md). So the fault tests run as many at a time as before.

## What changed
| change | gain |
|---|---|
| The checker's tests run under the detector with all CPUs and a tenth of the seeds, and stop at the first catch of each planted bug. Without it they run in full. | 97 s of CPU, where about 25 minutes were due. It is also stricter: with one CPU the checker starts one worker, so the detector never saw its sessions checked side by side. |
| The detector no longer sleeps for a second as each process exits. | About 2,100 tests have a process each: four minutes of each of 8 workers. |
| The detector's compiling runs beside the ordinary tests, on idle cores. | It fills the time in which a few packages run their tests one after another. Not timed. |
| `go test` does not vet, since `go vet` has. | Not timed. |
| The check against the OpenAPI document compiles its patterns once, and not for each answer. | At most 3% of `httpapi`. |
| Under the detector, only one whole package runs for every four cores, and the command's clusters come first for the CPU. | Fewer threads wait for each core. |

## What we left
Nothing stands out in the profiles of `node` and `httpapi`. The costliest tests sleep for minutes of fake time, and pay for the heartbeats: 0.6 s for a minute of three nodes. Those sleeps are what they test.

| option | why not |
|---|---|
| A file system in memory whose sync does not copy the whole file | It is 9% of `node`, but every test of lost power rests on Pebble's. |
| Compile the test of all plants with cgo, so that it reuses the libraries | Tried, and no gain showed: 180 s with the test's own build, against 140 s without that. |
| Leave Pebble and Raft out of the detector | It would not see their atomics, and could report races that are none. |
| Several tests to a process | A start costs 0.2 s, or 6 core-minutes in all. But a failure could then depend on its neighbours. |
| Skip the long sleepers under the detector | Less strict. Of 476 tests of `node` the costliest twenty take over a third, so this is the next step if time runs short. |
| Fewer seeds | They take cores that would mostly be idle. [Their profile is flat](simulation.md). |

## What can still fail
A seed is the same run for the same source, so a commit that has passed will pass again. But any change to the product draws 160 new runs, and one in 600 to 2,500 fails: that is 6 to 23% of such commits.
[One cause](bugs/half-head-at-balancer-rejects-fleet.md) cannot be mended in a node.

# standing-queue-backdates-requests

Status: fixed.

**Found by** [a measurement](../measurements.md) of `closed-new-connections`, by a model.

**How it showed.** With a new connection for each request, 9 to 18% of attempts were rejected needlessly, with no fault.

**Cause.** The kernel stamps joined packets with the time of the last. So a request of several packets is dated from when its socket was last seen empty, if that was over 100 ms before.
For a new connection that was when the listener's queue had last been empty. While accepting is what limits a node, the queue never is.
A commit's span then began seconds early, before the fetches that it rested on, and those permitted no write.

**How that is known.** Three small runs on a busy machine had no needless rejection. So a build was made to spin for 0.6 ms before each accept, and ran the workload for 8 s with `--scale 0.07 --load 4`, once for each row.

| build | needless rejections | reads of a socket that were dated early |
|---|---|---|
| no spin | 0 | 0 |
| spin | 542 | 1,202, by 4.7 s at the median |
| spin, and a draft of the fix | 1 | 86, by 117 ms |
| spin, and the fix | 0 | not counted |

**Fix.** Once the queue has not been empty for 20 ms, the listener asks the kernel for its length. Any connection behind those came after that moment. It asks again when they have been accepted.

**At full scale.** `go run ./bench/compare --quick --loads 2 --workloads closed-new-connections` ran on 32 cores of an AMD EPYC, three times for each build, in turn. The host was busier during the release's runs.

| build | needless rejections | all rejections | attempts/s | accepts/s |
|---|---|---|---|---|
| `d6ae0848` | 8,827 / 26,384 / 6,731 | 20,638 / 37,398 / 17,449 | 6,329 / 6,981 / 5,260 | 4,596 / 3,652 / 3,892 |
| `27f78995` | 0 / 0 / 0 | 14,758 / 13,441 / 13,896 | 7,261 / 7,440 / 7,619 | 6,032 / 6,332 / 6,439 |

**Cost.** One system call for each length of a standing queue. A request of several packets may still be dated early by about the time that connections wait there.

**Test.** `TestAQueueThatNeverEmptiesDatesAConnectionByWhenItJoined` in `internal/net/socket` failed before. It also checks that the date is not after the first byte.

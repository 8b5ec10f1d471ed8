# Fresh seeds for release 10

## The question

Do 5,000 fresh seeds pass with the audit of skips on? A seed costs about half a minute of one core, so eight cores need over five hours for them, and 32 about 80 minutes.
So they run on one borrowed machine of 32 cores: batches of 1,500 to find what there is to fix, and then 5,000 on the release's last change of the product.

## Before the last fixes

A seed took only a quarter of a minute there. Any change of the source redraws all seeds.

| build, first seed | failed of 1,500 | cause |
|---|---|---|
| `1768d0bc`, 4000001 | 1 | [A node stopped on a sound disk.](bugs/shrinking-reads-old-record.md) Fixed. |
| | 3 | A merging agent's own half head made its replaced reads count, which is [open](bugs/half-head-at-balancer-rejects-fleet.md). Two were traced, and the third has their form. |
| | 1 | [The check is wrong about a pipelined fetch.](bugs/seed-4000991.md) |
| `a5415008`, 4100001 | 5 | The audit of skips. [The roll call's file](register.md) has them: one bug that is fixed, two open cases of kb7, and two mistakes of the audit. |
| | 1 | A rejection in the form of that half head's. Not traced. |
| | 2 | The simulation's limits: the final check of 48,307 requests took over 30 s of CPU, and a run passed 12 million wake-ups while seven emptied nodes were starting. Neither was checked to its end. |

The plants `late-mark-passes`, `mark-passes-unparsed-input` and `heard-copy-has-no-flag` were found at `a5415008`, by seeds 13, 6 and 11.

## The answer

**No: 18 of 5,000 failed,** from 4300001 on `183c581c`, in 33 minutes. None reports a wrong accept, a lost commit or a flag of the audit, though the five that never came to their end were not checked.

| seeds | what failed | cause | state |
|---|---|---|---|
| 4301127 | A node never ended its wipe. | [Damage that only the redaction met.](bugs/damage-stalls-a-purge.md) | Fixed after the run. The seed then passed, and so did seeds 1 to 160. |
| 4300651 | A rejection omitted a stale read. | `mended` credited a fetch that had not replaced the read, since a later one had. `withoutMended` never empties the list, so no verdict changes. | Open, with no test. One more condition made the seed pass, but came too late for a whole run of CI. |
| 4301371 | An honest PUT got 400 as the rest of a stream. | [Its upload's retry had spelt the path otherwise.](bugs/rest-of-stream-passes.md) | Open. |
| 4302478 | The same. | Not traced. | |
| 4300532 | A rejection named a read that an accept had ended. | [A fetch was still unacknowledged](bugs/parallel-fetch-backdates-commit.md), and a node missed the roll call. | Open. |
| 4300185 | The lead kept moving after the faults. | [The simulation's stalls, and a threshold that it lowers.](seed-4300185.md) | Not mended. |
| 4300677, 4300767, 4301582, 4301792, 4302181, 4302597, 4303238, 4304299, 4304986 | A merging agent was rejected for a read that it had replaced, with no fault. | Not traced. They have the form of the half head's above. | |
| 4301576 | A merging session's parallel commits rejected each other. | Not traced. | |
| 4303347 | An `unread_target` named a shard that the checker takes not to exist. | Not traced. | |
| 4303213 | The run passed 12 million wake-ups. | Not traced. | |

Since every change redraws the seeds, one change in about two will find one of these among CI's 160.
The three batches and the plants took about 35 core-hours.

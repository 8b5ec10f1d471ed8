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

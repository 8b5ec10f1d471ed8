# large-joins-delay-others

Status: fixed.

**Found by** the independent test of limits, by a model.

**How it showed.** 60 launchers each joined 9,000 reads into one session after another. Three nodes shared two cores, and other agents' reads took up to 3.2 s.

**Cause.** A join is charged until it is ordered, but replicas insert its copies afterwards, one by one. So joins outran them, as bulk commits once did. Each page of records that was split also kept room for four times its length.

**Fix.** A join of 2,000 reads or more waits up to a second while replicas lag. A split leaves the front page just its own records.

| three runs each, or six of the first | others' longest read | joins in 10 s |
|---|---|---|
| before | 1.4 to 3.2 s | 317 to 530 |
| the pages alone | 2.2 to 2.6 s | 486 to 563 |
| both | 0.70 to 0.89 s | 508 to 558 |

The last row's build held a join at each of its tries, and this one does so once.

**What remains.** Replicas count as lagging only after a second, so others still wait for most of that.

**Memory.** The same tester saw `--memory 256MiB` passed by 10 to 35% under forks. With 200 launchers that forked 9,000 reads, a node had 245 to 281 MiB of its own, and 53 more of mapped files. With 900 reads it had 202 to 231.
Nothing here changed that. The likely cause is [the room for garbage](small-memory-collects-without-a-break.md), which may pass the limit by 64 MiB. It is among the known shortfalls.

**Tests.** `TestReadsThatComeInOrderTakeLittleMoreThanTheirRecords` in `internal/core/session` failed before. No test shows the wait.

# Does the ration pay?

## The questions
[Sixty servers](sixty-servers.md) refused requests with a third of their cores idle, and the suspect was [admission's ration](overload.md#the-work-in-progress).

For one machine of 32 cores: what do real processes make at one, two and five times their capacity with the ration, without it, and with a looser aim?
For sixty servers, whose hosts steal time and whose requests pass several queues: does the same hold there, and does the lead leave a starved host?

## The answer
**It pays where the members are the bottleneck, and it cost rate elsewhere. Three causes of that are mended.** The sixty servers were not run again, so the second question is open.

All runs had 32 cores, the workload `million` with shards of up to 6 KB, and 10 to 15 s of measurement that began 7 or 8 s after the load. **Each figure is one run, and no history was checked.**
Programs of a higher priority took time from the servers' cores where a row says so.

| cluster | offered | accepts/s with the old ration | with none |
|---|---|---|---|
| 19 nodes, with a core for each gateway | 16,000, about its capacity | 9,735, and reads' p99 of 8.2 s | 11,694, and 0.15 s |
| | 30,000 | 6,988 | 6,731 |
| the same, less 15% of the cores | 12,000 | 9,020 | 8,978 |
| | 24,000 | 8,713 | 6,540 |
| 12 nodes, whose gateways fill first | 30,000 | 7,755 | 10,222 |
| the same while the lead leaves a stuttering core | 22,000 | 8,317 | 13,711 |
| 12 nodes, whose members share 60% of two cores | 20,000, twice its capacity | 9,813 and 5,866 | 4,523, with an election |

## The causes
1. **Holding work back gave the leader more to do.** Requests whose turns had come left a lobby each millisecond, and each batch sent its own message at once. A leader of sixty asks for one in 6 ms.
   They now gather for a tick, and go with the tick's message. With a fixed window of 4 MiB, the longer gathering alone made 10,338 accepts a second in place of 8,713.
2. **A queue passed for the usual time.** A round that was late throughout set it to as much as 120 ms. The aim was then 250 ms, at which the leader does less: that is the run of 5,866.
   The usual time now rises only if the lull made requests little quicker.
3. **A lucky moment passed for the usual time.** It was the least of all samples. Under a leader that is slow by fits, the mean stayed over twice that, and the windows fell to their floor: twelve servers made a sixth of their rate.
   It is now the mean of the lull, and the aim is 60 ms at least.

| on the last cluster, at 20,000 | accepts/s | verdict |
|---|---|---|
| no ration, with the longer gathering | 4,792 | The ration is needed. |
| an aim of 150 ms at least, and no lull | 5,294 | The usual time crept up to 151 ms. |
| an aim of 100 ms at least | 6,615 | It crept up to 72 ms. |
| a fixed window of 4 MiB | 10,338 | It is too small for a busy gateway with long rounds. |

## Before and after
These are three alternating runs on the last cluster. **The host withheld far more from the old build's first two runs** (491 and 512 s, against 104 and 92), so only the third pair is fair.

| offered | before | after |
|---|---|---|
| 11,000, about the capacity | 5,573, 4,584, 9,343 | 8,768, 9,360, 9,331 |
| 22,000 | 4,671, 3,754, 10,319 | 6,010, 9,441, 10,804 |
| 55,000, from the same 45,000 agents | 2,803, 5,989, 6,878 | 5,935, 8,091, 12,105 |

Against its own run at 11,000, the new build kept 69%, 101% and 116% at twice the load, and 68%, 86% and 130% at five times. So its first run missed the targets of 90% and 80%.

`TestRequestsWhoseTurnsComeWithinATickShareAMessage` in `internal/server/edge` took 40 rounds for 40 requests before.
`TestALeaderThatIsSlowByFitsDoesNotShutTheGates` in `internal/gateway/admission` carried 53% of capacity where 60% was offered, and now carries all. The second cause has no test.

## What is left
- At the start of a flood a quarter to a third of attempts are rejected, since all that began at once go stale at the gate.
- The waits of a new task after the load has fallen have still been shown only in the model.
- When links turn slow at once, the model makes 16% of its capacity for five seconds.
- Three nodes that share one core make 75% of their capacity at twice the load; see [the bug](bugs/overload-outlasts-burst.md).
- Pausing the leader of three, at 3,000 attempts a second, stopped accepts for 180, 170 and 130 ms. Those runs say nothing of the other agents' p99s, since the paused node's agents moved and brought their delay along.

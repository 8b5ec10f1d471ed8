# Measuring with a closed loop

The `peak` workload follows a timetable, so a server keeps its rate however long its median wait is, until it falls behind for good.
Real agents wait for one read before they make the next, and the median wait sets their rate. The `closed` workloads do the same.

## Choices

- `--load` and `--scale` used to leave unpaced groups alone, and the `hot` workloads and the fault tests rely on that. So a group asks for them with `scales`.
- The first small runs cut only the shards, to 40,000, and 48% of the attempts were rejected. In a closed loop every agent always holds reads,
  so conflicts follow the ratio of agents to shards, and not the think time. Small runs use `--scale`, which keeps that ratio.
- At full size 17 to 18% of the attempts are rejected, against one in ten for `peak`, whose agents rest for half of the time. Compare attempts
  as well as accepts with figures from any other workload.

## Is the swarm cheap enough?

The aim was 30,000 accepts a second, which is 36,000 attempts, from 20 cores and with a recorded history.
Against the floor, with a profiler attached, the swarm made 24,350 attempts a second on 7.3 cores, or 300 µs each. The floor's seven cores were the limit.
That puts the aim at 11 cores, by arithmetic: no server was fast enough to try it.

| part of the swarm's CPU | share |
|---|---|
| system calls, which on loopback include the receiving side's TCP | 55% |
| Go's scheduler, with its own calls to poll | 11% |
| copying memory | 5% |
| recording the history | 4% |
| parsing headers | 3% |
| counting waits | 2% |

The one serial part, the goroutine that writes the history, used a sixth of a core. Nothing was changed, since no part that is ours stands out.

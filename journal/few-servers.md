# How few servers carry the customer?

## The question

[Earlier runs](scale.md) needed 12 four-core servers for 8,000 attempts a second. They lasted 15 or 20 s, while a gateway's cache takes minutes to fill, and an accept has since become cheaper.
One machine carries that load on seven cores, but it cannot say what links and their packets cost.
**So the question for separate machines is: do 8 four-core servers carry 8,000 attempts a second after five minutes' warming, also with one lost?** If they do not, how many do? Do groups help at this size?
The smallest cluster that answers it has those servers, six machines for agents, and one that keeps the clocks and checks the histories.

The limits were set before the first run. The load is `peak`, whose agents keep a timetable. It is carried if 99% of the attempts are made, the p99 is within 100 ms for reads and 250 ms for commits,
and the history has no violation. That must hold in the minute after the warming, and from 10 s after a gateway's loss of power until its partitions have been rebuilt. The first 10 s are reported apart, since its own agents must move.
`closed` is run too, for comparison with the earlier figures.

## The answer

**No. Eight make the rate, but not within the waits, and with one lost they fall behind.** Eleven kept the rate with one lost. No size met the waits, so by the limits above the question of how few is still open.
The build was `d6c2ca4`. All 80 million requests were checked, with no violation, and there was no election. Each row is one run, in the order shown. Waits are p50 / p99 in ms.

| servers | load | attempts/s | reads | commits | a gateway's MB/s out |
|---|---|---|---|---|---|
| 8 | `closed`, the first minute | 5,982 | 27 / 191 | 31 / 187 | |
| | `closed`, the fifth minute | 7,171 | 20 / 54 | 25 / 65 | 121 to 140 |
| | `peak`, the next minute | 8,003 | 25 / 160 | 31 / 360 | 139 to 150 |
| | `closed`, with one group | 5,116 | 51 / 198 | 54 / 191 | 88 to 113 |
| | `peak`, 30 s before a loss | 7,846 | 26 / 3,437 | 32 / 3,720 | 137 to 147 |
| | its first 10 s | 8,070 | 29 / 5,107 | 38 / 5,313 | |
| | the next 50 s | 7,932 | 32 / 12,205 | 47 / 12,449 | up to 199 |
| 8, with 13 machines for agents | `peak`, in the third minute after that server's return | 8,116 | 27 / 39,260 | 33 / 39,260 | 142 to 152 |
| | the first 10 s of its second loss | 7,441 | 54 / 34,862 | 180 / 35,559 | |
| | the next 60 s | 7,889 | 503 / 45,999 | 763 / 45,999 | up to 190 |
| 11 | `closed`, the fifth minute | 6,979 | 20 / 97 | 24 / 116 | 65 to 105 |
| | `peak`, the next minute | 7,864 | 30 / 4,812 | 42 / 5,107 | 98 to 116 |
| | from 10 to 60 s after one is lost | 8,013 | 31 / 10,012 | 42 / 10,417 | 111 to 126 |
| | the same, after a second is lost | 7,877 | 32 / 16,755 | 46 / 17,090 | 117 to 137 |

On eight, neither rebuild had ended when its run did, 40 s after it began.

## Why

**The links are the roofline.** Agents take 920 MB/s at the peak. Seven gateways each send 131 of that, and six 153, besides 10 to 25 to other nodes. Plain downloads between these machines, all at once, ran at 65 to 201 MB/s.
Readgate used 1.0 to 1.5 of a server's four cores, and the tunnel about one more. No saving of CPU in the product would close that gap. Only fewer bytes or faster links would.

**Warming helped.** Bodies fetched from other nodes fell from 17 KB an attempt in the first 20 s to 5 in the fifth minute, and the rate rose by a fifth. The hosts also took less CPU away by then, so not all of that is the caches'.

**A timetable turns one slow machine into the p99.** An agent whose requests take over 70 ms falls behind for good. Hosts took up to 1.5 cores from a server and 2.6 from an agents' machine, for minutes on end.
In the first run with a loss, four agents' machines had a p99 of 267 to 360 ms before it, and the two that were short of cores had about 4 s.

## What went wrong with the runs

- We added seven machines for agents to get rid of that. It got no better, and the servers lost more CPU than before. They may have shared hosts.
- The second run with a loss began just after the lost server had returned with cold caches. Its agents fell 40 s behind in the warm-up and never caught up, so those waits say little.
- The three added servers had been agents' machines, and one was among the worst. That is the likely reason why eleven were slower than eight.
- Twelve were not run again, and nor were nine or ten with none lost.

# What a commit costs that has to ask other nodes

Chosen: **it is parked for its roll call, and its node makes one call in a tick.** The code is `internal/gateway/rollcall/asking.go`, and `lateInTick` beside it.

## The problem
[Marks](marks.md) spare the usual commit its roll call. One by MCP still asks, and so does one of an agent that uses a random node for each request. The second [cost a fifth more than in release 8](full-scale.md#after-the-work-on-waits).
In its profile the roll call's own code had 133 µs of an accept, messages between nodes 107 and Go's scheduler 208, where plain HTTP had 14, 32 and 45. That run had a stall, which overstates all three. There were two causes.

- Each such commit left its batch. That took a goroutine, a hand-over of the batch's other requests, a wake-up, and a round of its own.
- A node of three began a call every 0.5 ms, and one to a single node every 0.25 ms. But a busy witness answers only after its next beat, so up to seven questions waited there and were answered together. Each had cost a goroutine, a poll, a pass over recent answers and two messages.

## The options

| option | |
|---|---|
| **Park the commit.** A call's end wakes all its commits, which then share a batch. | The loop could already stop at staging and at submitting. Only the first call of a commit that is not alone needs it. |
| **Begin each call when two thirds of a tick have passed.** | All nodes beat together, so the answer comes no later. Where clocks differ by milliseconds, a commit waits half a tick longer on average. |
| Let the question ride with the round's submission, and the answer with its verdicts. | Not built. The leader would hold every round for the slowest witness, and a roll call could no longer do without a leader. |
| Judge and stage while the call is under way. | Not built. It saves no CPU, and what a call brings can change the view. |

## What each gained
A scratch build changed variants every 0.4 s on all three nodes at once, so each has 11 to 13 stretches of one run. The nodes had eight cores to themselves, on a busy host, at 0.4 of the scale, with their files in memory.
These histories were not checked. CPU is for each request, of which an accept has about 10.3, as the median and then the mean with its standard error. The waits are means within the node, in ms.

| | random node, load 3.2: µs | read | commit | MCP, load 2.4: µs | read | commit |
|---|---|---|---|---|---|---|
| as before | 104; 107.5 ± 3.2 | 8.3 | 17.4 | 123; 125.0 ± 1.9 | 6.7 | 18.3 |
| parked | 95; 96.2 ± 1.6 | 6.6 | 13.8 | 117; 118.5 ± 1.8 | 6.4 | 17.9 |
| one call in a tick | 96; 98.8 ± 2.4 | 7.1 | 15.7 | 120; 118.8 ± 1.3 | 6.7 | 19.9 |
| **both** | 93; 93.9 ± 1.3 | 6.6 | 14.7 | 114; 117.7 ± 2.8 | 5.3 | 16.9 |

So an accept takes about 115 µs less with random nodes, and 85 less by MCP. Either change has most of that gain by itself.

One pair of whole runs side by side, with checked histories, gave 1,431 µs before and 1,299 after for MCP. With random nodes it gave 1,172 and **1,257**, which is worse. The second cluster's sending, which did not change, took 6% longer there, and it had one stall.

## A wrong guess
I expected the two gains to add up. Most likely either one already brings a tick's commits back together, and that is what saves the wake-ups.

## Against release 8: not shown
Three rounds of `closed-random-node` at load 1, at 0.7 of the scale, gave 1,202, 1,253 and 900 µs for release 8; 1,372, 988 and 1,389 before these changes; and 1,136, 800 and 1,554 after them and [those to the tick](ticks.md#what-the-short-ticks-cost).
No history had a violation. But other work on the host moved each build's rate by up to three times, so they settle nothing. Neither that workload nor the peak with the leader killed has been timed again on a quiet machine.

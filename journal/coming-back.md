# Coming back

## The problem
[Twelve servers collapsed](twelve-servers.md) under a fleet of long sessions, and stayed so after the trigger had passed. Whatever begins an overload, the cluster should come back by itself.

No run on one machine had shown that. Two things were missing: a limit that is not the gateway's own cores, and a trigger long enough for agents to give up.
Twelve nodes then got a network namespace each, with their traffic to each other limited to 160 Mbit/s. They carried 5% of `fleet` with no slow request. After the members had been paused for 25 s, they made no attempt at all until the run ended.
[`bench/compare --fleet --outage`](../bench/README.md#a-fleet-with-two-bad-nodes) does the same without the links. There the collapse lasts only about a minute.

## The loops
In the collapse, views took about ten times the bytes that the answered requests needed.

| loop | now |
|---|---|
| The window shrank only for full cores. With a full link or leader a gateway began 32 MiB of work, and all of it missed its deadline. Each 503 sent its agent to a node where it was cold. | Late requests shrink the window too. |
| An agent that waited for 20 s gave up its session. The fork that replaced it stood in the same line as the agents that still had theirs, so they gave up too. | Forks go last, but get one start in 17. |
| A commit whose session was in no cache fetched its view, became medium work, and so left the gate. It could then be refused with the view in hand. | With up to 2,048 reads it stays usual work. |
| A second replica was asked after 120 ms at most. Where all were slower, each question went to three, and each batch of contents was thrown away and asked for again. | The limit is 240 ms. |
| Under TLS most bodies come in parts. Such a commit fetched its whole session once it had lasted 250 ms, as a slow upload must, even while it queued. | A small upload that was quick holds nothing. |
| Waiters took all the connections that a node may have. Each further try cost a handshake, and `/routez` failed. | They get a third. The rest are refused at once. |
| Those with places were told to come back after a second. On real servers that made 15,000 refusals a second on one gateway, many with a body. | Their returns are spaced too. |
| Handshakes waited for up to 3 s, and were then computed for clients that had left after 2. | Such a client gets none. |
| All gateways failed `/routez` together, so every agent moved. | A node asks up to 16 others, and passes if most have its trouble. |

I had expected to admit a request by the session that it would fetch. That needs a price for each kind of cold work, and the window needs none.
The fetches before admission that I found were those of the fifth row, which warm sessions made too.

## The window's law

| law | what happened |
|---|---|
| Cut while requests take over 96 ms. At the smallest window, raise their usual time by steps. | A slow disk was still throttled after 30 s, since the usual time stopped just at the limit. |
| The same, but learn that time at once after 2 s there: "Shrink the window for late requests, and put forks last". | It came back on one machine. **On real servers it began the collapse.** Stolen time and collections of a 3 GB heap pass 96 ms all day, and a healthy gateway fell from 33 MB to 0.3. |
| The same with no overdraft at the smallest: "Take the overdraft from a late window, and let it grow back sooner". | It halved the model's slow requests, and throttled a slow disk for 14 s. |
| **Cut if they take over 400 ms in two samples. If 2.5 times less work makes them no quicker, take the cut back.** | Chosen. |

The wrong guess was that the window should keep the promised waits. Where the gateway is not what is full, it can only tell that requests are slow, and a false alarm costs refusals and connections.
So it now only keeps them well within their deadlines. The price is that requests take about 0.4 s while a backlog is worked off.

## What each gains
`collapse_test.go` has the real admission on a fake clock, with 2,000 agents and one shared resource at 45% of its capacity. A fork costs four attempts. These are three runs each, after an outage of 40 s, but for the first row's one.

| | commits in the first minute | requests given up | usual waits after |
|---|---|---|---|
| before | 33%, and then none | 13,700 | never |
| forks last, alone | 32% to 33% | 11,500 to 13,600 | not in 200 s |
| the late window, alone | 75% to 78% | 1,370 to 1,500 | 120 to 130 s |
| both | 85% to 87% | 1,630 to 1,750 | 90 s |

The other changes each have a test, and were not timed apart. These are all the runs of real nodes with that outage and such links or none, each pair side by side on cores of its own. The later builds also have cheaper forks.
The host was stealing up to half of such cores at about the time of the last three, but that was not logged for each. The two histories of each run on five cores had no violation.

| limit | before | after |
|---|---|---|
| links, with the second law | no attempt by the end, 110 s later | 55% to 85% of the attempts from 20 s on, and the usual waits after 110 s |
| five cores, with the third law | 6% at most for 45 s, and the promised times after 135 s | 13% to 38% meanwhile. The backlog was gone after 75 s, and the times held from 115 s |
| links, with the third and with the chosen law | | **Neither came back:** see below. The swarm had two cores. |
| links, with the chosen law | collapsed before the outage | **It did not come back** either. The swarm had three cores. |
| five cores, with the chosen law | collapsed before the outage, and still far behind 145 s after it | **It collapsed before the outage too,** and made next to no accepts until 65 s after it. The promised times were back after 125 s. |

With links of 64 Mbit/s the old build made under 5% of the attempts even before the outage, and one with the first law about 40%.

## Five times the load
Three nodes on one core were flooded as in [the earlier entry](admitting-attempts.md#real-nodes). Six runs made 60% to 94% of the capacity that they had had half a minute before.
But in four that ran at once, the share rose and fell together, against the time that the host stole: 3% gave 71% to 80%, and 12% gave about 56%.
So a further cluster was kept at its capacity throughout, on the next core, and the flood is measured against that. These six ran at the same time:

| | at five times the load | the backlog was gone | new tasks' reads, p99, 10 to 20 s after the load fell |
|---|---|---|---|
| HTTP | 89%, 88%, 94% | after 40 s, or nearly | 0.5, 1.1 and 3.1 s |
| MCP | 94%, 94%, 98% | after 40 s | 3.2, 3.1 and 0.5 s |

The control sped up by 30% after its capacity had been taken, so these floods had as many agents as eight seconds of capacity, and not ten.
**The usual waits are still not back 10 s after the load falls.** A backlog of eight seconds takes 20 s at best, with 40% to spare. New tasks go first only while clearly more start than arrive, and on this host that often failed.
One cost stood out in the profiles. Marks took 6% of the core in a flood and after it, and 0.3% before, in going through the listed flags again for each mark.

The keeper of turns took 0.06 to 0.08 of a real leader's core, in a fleet with 1,000 hot shards. Its benchmark gave 0.08 to 0.09 for 20,000 writers who think for 30 s, and 0.34 to 0.40 for one second, where it gave 0.18 before.
That code has not changed, and the other rates here were also half of what they had been.

## What is left
**The swarm itself can stay collapsed.** It takes a node for down after one dial of 2 s, drops its idle connections there, and dials again. Once its own cores are full of handshakes, every dial takes that long.
It did so in three of the four runs of the newer builds with such links, and the servers then had little or no work in progress. On the real servers the agents' machines were full too. A server can only avoid beginning that.

In an outage of over 2.5 s, requests wait for the table of tokens, before admission. Nothing bounds the connections that those take, and their 503s all say to come back after a second. Spacing those has not been tried: it would halve the redials, and lengthen each outage.

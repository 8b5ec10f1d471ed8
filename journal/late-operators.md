# An operator's change that comes late

## The problem
Three routes had each forgotten another of the guards that agents' requests get: [a reset's date](bugs/late-session-reset-wipes-reads.md), [a purge's version](bugs/refused-purge-erases-later.md), and [a retirement's look at its client](bugs/cancelled-retirement-lands-later.md).
Each guard was something that a handler had to call, and more than thirty routes change something. Reading them all showed more:

| route | what it lacked |
|---|---|
| `token resume`, `token trust`, `token retire`, `epoch begin`, `cluster vouch`, `cluster found`, a step of a rotation | any look at the client |
| `cluster drain`, `cluster lead`, `give-up-versions` | a barrier before the first message. `lead` also derived a context with a deadline, and so lost the look |
| `cluster set`, `drain`, `remove`, `finalize`, `lift-quarantine`, `token trust`, `epoch retire` | a date. With its connection still open, a copy at a paused node undid the operator's next command |
| `rm`, `put`, `revert` | a date for their first look at the shard. One that hung there went on with a version that its operator had never seen |

## What holds now
Every request but a GET passes `Router.admit`. It waits for a barrier, and looks at its client. If it has been held up, it is refused if what it rests on has changed since its first byte.
Held up means that it lay unread for 500 ms, or is that old and its node has been without a leader meanwhile, or has waited 4 s for the barrier. Its upload does not count.
The answer to such a request has its date, which the command sends with each later one. So [the whole command is dated](bugs/hung-command-goes-on.md).
A table says what that is for each route: a shard, the table of tokens, or the settings and the nodes' standing. A route that is left out rests on everything, so to forget the table costs only a refusal.

A command that is merely slow is [refused if another operator's has overtaken it](overtaken-commands.md).

## Options
| option | result |
|---|---|
| End the context at a hang-up | Not built. A purge, a retirement and a revocation have steps that must follow once the first is made. And a context ends a moment after the hang-up, not at the last moment before a message. |
| A context whose `Err` looks at the client | What there was. Any derived context hid it. |
| **A check in the context's values** | Chosen: package `wanted`. The four places that send a change ask it: a commit, a change of the map, the table's write, and a call to one node. |
| Refuse every request that is over 500 ms old | Not built. Every command would fail during an election. It is what a vouch and `give-up-bundles` get, since no node can see the disks that they rest on. |
| Take every request that is over 500 ms old for held up | The first fix. On slow disks [all were](bugs/slow-disks-refuse-purge.md). |
| Compare with the first byte however prompt the request is | Not built. A shard that is written all the time could never be purged, nor an epoch retired beside a launcher that issues tokens. |
| Have each command fetch a position first, and name it | Not built for the map and the tokens. It would also stop a copy that a proxy sends afresh much later, but needs a new route, and would starve in the same way. |
| Answer 412 | Dropped. The request may be the repeat of one that was applied, so the answer must not be final. And `rm` takes a 412 as a reason to look again, and go on. |

Changes of the table of tokens share a write. Giving that write all its clients' checks would let one hang-up fail another's revocation, with no way to tell whether it had landed. So a change that can be called off has a write to itself.

A wrong step: the issue of a token first waited for the barrier too. That cost launchers a round, and reordered their requests, to spare a token whose secret nobody has. It now only looks at its client.

## What is left
- A message that had left for the leader just before the hang-up cannot be called back.
- A request that a proxy holds, and sends later as a new one, does not count as held up. Writes of shards and resets have keys against that, and they, `cluster set` and `drain` go by [a stamp](bugs/command-through-balancer-undoes-later.md). `token trust` has neither.

## Cost
A change of the cluster or the tokens, and a save of `sync`, take one more round to the leader. A vouch takes one more to its node. A command that meets an election and a change of its subject fails, and has to be run again. Agents' requests are not touched, and no time was measured.

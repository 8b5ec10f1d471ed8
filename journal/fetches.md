# When a fetch lets its session write

The word now [follows the answer](bugs/kb10-node-dies-answering.md), and the mapped file [is gone](bugs/frozen-disk-hangs-process.md): a store to it did wait for the file system.

## The problem

Rule 6 says that a failed fetch is not enough for a write. But a read is recorded before its answer, and at first the record
alone allowed the write until a receipt took it back. A gateway that is dead or cut off sends no receipt. The simulation
found a 503 followed by an accepted write (seeds 3327 and 4008 at `22eeff4`), and so did both independent checks, by pausing a
majority during a GET and then killing its gateway. A download that merely stalled had the same effect.

It stood as a stated limit up to `6b01f96`. That was a mistake, and it rested on a false choice among the first three rows here.

## Options

The independent checks ask for two things: an error never allows a write, and a 200 always does, even if its node is killed at once.

| design | an error, or a stall | a 200, then its node is killed | cost | built |
|---|---|---|---|---|
| the record allows it, unless taken back | **may be accepted** | accepted | none | `6b01f96` |
| only a receipt allows it, sent after the answer | refused | **`unread_target`** | an event for each fetch, on every replica | no |
| a second round of Raft before the answer | refused | accepted | twice the wait | no |
| ask the gateway, and accept if it is seen to have died | refused, unless it died after its 503 | accepted | rests on clocks | no |
| **word before the answer, with no wait for a reply** | refused | accepted | a message for each batch | chosen |

What had been missed is that the second round need not come back. A killed process's sockets still deliver what it wrote,
so it is enough that the word leaves before the answer does. The leader's own word goes to the other members.
If the machine loses power or the network drops the word, the result is a needless rejection, which is the safe side.

An event for each fetch would have doubled the log. So a gateway numbers its fetches, and its word is a **ledger**: the runs
of numbers that it has accounted for, a few dozen bytes. Partitions never see it. The sequencer keeps each life's latest, and checks
a commit's claim against it. A failed fetch joins the ledger once its receipt is in the log, which keeps the runs few.

## What cannot be closed

The word and the last write are two steps, and a node can die between them. With the word first, a GET that ends in a lost
connection may allow a write; with the write first, a GET that succeeded may not. No order avoids both. The first looks, to everyone,
just like bytes that were written and then lost, which no design can see, so choosing it adds no new kind of failure.

The independent check at `4eda9f7` measured both sides under faults. None of 1,224 GETs that got a 503 allowed a write. Five of 15,728 that lost their
connection did, each as its node was killed. And 21 of 184,963 that got a 200 did not: every node was killed just after the answer, and the gateway came back
on an empty or older disk. Nodes now note the ledgers that they hear as well, as they read them from the socket. That leaves the moment until the peer does so, and the loss of power.

Measured on an overloaded machine, 4 of 72,467 GETs that got a 200 then allowed no write, all after every node was killed; a test aimed at that case failed 0 times in 80.
None of 239 that got a 503 allowed one, and 113 of 13,623 that lost their connection did, all at kills. That share has risen, probably since more of the words now survive.
The independent check counts the first kind as a failure, and met one in two of its last three runs. Neither record was kept; two more, in runs made to trace them, came as the gateway was killed with the leader.

We considered closing that side by waiting for the peer's acknowledgement. But the time from the word to the last write would grow from microseconds to a round trip, and with it
the share of lost GETs that allow a write. That trades a needless rejection for a wrong accept, so it was not built.

## Found on the way

- A fetch that was retired while in flight, and then failed, still allowed a write by a commit that had arrived before the retirement.
  The model in the property test had the same gap. Both were corrected.
- The look at whether the client has hung up must come before the word. Announcing a whole batch as its verdicts arrive would be cheaper,
  but would let through an agent that gave up on its GET during an outage.
- A large answer can stall for a minute, so it is announced when one byte is left.

An independent review of the first version (`ea774c1`) showed that the claim above was too early. It reproduced these, which are fixed:

| what it found | fix |
|---|---|
| With all three nodes killed under load, 30 of 36 answered GETs then allowed no write: the leader had the word only in memory | The ledger is also noted in a mapped file, and told again by the next life. A `write` could wait for the file system's journal; a store does not |
| The same with the leader and the gateway, two of five | With five replicas the word goes to every member |
| A diff took a stalled download for a version that the session held, and so allowed a write after 369 bytes | A diff's base is checked against the ledgers |
| An answer pipelined behind unread ones was announced, and then stalled | A socket with unsent bytes gets the same treatment as a large answer |

The test for the diff then failed for another reason: the kernel took 770 KB of a stalled answer. The limit on unsent bytes had been
moved to the listener, and Go's listeners are multipath ones, which do not pass it on. It is set on each connection again.

## A read that is recorded twice

If a read's result is lost its gateway submits it again, and the shard may have been written in between. At first the second record took the place of the first. Seed 4106
at `e387b33` had a commit of the same session in between: it was rejected for the first record's version, which the GET then never returned.

| design | why not |
|---|---|
| a rejection waits for the fetches that it rests on to be announced | The second record may come half a second later, or after an election |
| the sequencer remembers each ticket's version | Every follower would have to, for every read |
| **the first record stands, and the gateway answers that** | chosen |

The gateway asks the session for the record only if it did submit again and the version is not the one that it guessed. It is safe whatever happens, as the first version is the older.
An older node would apply such a log differently, and unsafely, which is why the wire format changed.

## A diff did not wait for the ledger

The demo's test failed once with an empty diff. With 24 copies of it on four cores it failed once again within 45 s, and a print in `Gateway.Holds` showed why: the sequencer had answered `Unheard`.
The client had the answer to its GET, but the gateway's ledger had not arrived. A commit waits up to 250 ms for that. The diff did not, so it served the whole content, which is allowed but wasteful,
and the demo looked for a hunk in it. It now waits as a commit does. Why that ledger was late was not traced; one that is lost is sent again after 100 ms.

# MCP: our own handler, and cancellation in the log

## The problem
At 3862369 the endpoint was the Go SDK's stateless server. It showed these faults:

- It dropped `notifications/cancelled`, so a read that its client had given up on replaced a stale one and permitted a write.
- It decoded arguments leniently into U+FFFD, but refused `null`, a number in a string and `Accept: application/json`.
- It ran a batch's calls in any order and held all their answers: 150 reads of 4 MiB took 2.9 GiB.
- A read cost 5 to 20 times a GET.

## The SDK's server or our own
Wrapping the SDK would have meant parsing each message before it, to order a batch, judge text and find notices, and it would then
have parsed the message again. That could only add to its cost, so that design was not built. What we need of the protocol is six methods
without state. The SDK's server is in the history up to 31f8ea7, and its client stays in the tests, beside the TypeScript SDK's.

The figures are the CPU of all three nodes for one read, in µs. The nodes shared 8 cores, and 600 closed-loop connections on 8 others read 200 shards
with a Zipf distribution, under a new session name every 8 reads. Each answer's status, length and opening were checked. Each figure is from 2 s,
on a machine that had other work on its remaining cores, and the GET's own spread shows the noise. Old and new runs alternated.

| build | GET, 1 KB | MCP, 1 KB | GET, 15 KB | MCP, 15 KB | MCP ÷ GET at 15 KB |
|---|---|---|---|---|---|
| the SDK's server, 3862369 | 64, 61, 43, 55, 56 | 328, 614, 838, 709, 624 | 55, 70, 50, 57, 57 | 756, 977, 694, 896, 899 | 13.9 to 15.8 |
| ours, with the JSON library's quoting | 52, 64 | 82, 91 | 56, 52 | 116, 115 | 2.1, 2.2 |
| ours, scanning by words and then copying | 61, 70, 82, 42 | 107, 88, 109, 62 | 75, 65, 69, 53 | 119, 134, 110, 110 | 1.6 to 2.1 |
| ours, copying by words (kept) | 61, 58, 57 | 87, 75, 70 | 64, 68, 60 | 99, 101, 108 | 1.5 to 1.8 |

With the library, quoting was 22% of the profile. By itself it takes 13 to 20 µs for 15 KB, and either loop by words 7 to 10.
We guessed that copying while scanning would halve that again. The small benchmark shows no difference, and the last two rows differ by about the noise.
What is left over a GET is a goroutine for each request where GETs share one, parsing the message, and the escaped copy.
Calls have since joined the batches: see [interfaces](interfaces.md#mcp).

A batch of 150 reads of 4 MiB now gets one content and 149 `too_large`, in 23 ms, and did not raise the node's peak memory.

## Cancellation
A notice may reach another node than its call, and may come before the read is recorded (it is held for its turn) or after the answer (that
is stuck in a proxy). These options were weighed and not built:

| option | why not |
|---|---|
| Cancel the call's context. | It covers only the same node, and only before the answer. |
| Tell every node. | It still fails after the answer, and a node that is cut off misses it. |
| Let an MCP read replace nothing until the client's next request. | That request does not show whether the answer was used. |
| Prune the session on a notice. | It is safe, but every timeout would end the agent's work with a 410. |
| Keep a list of the session's last calls, with what each replaced. | Any bound on the list is a number of parallel reads past which a notice is lost. |

So a notice is an event of the session, and the record of a fetch that can be cancelled keeps the records that it replaced
([cancel.go](../internal/core/session/cancel.go)). That has no limit in time. Its size is bounded because whatever lies two replacements back is
summed up in one record, which can only cause a needless rejection. A plain GET pays one nil pointer in its record, and nothing in the log.

A commit without a key finds the notices in its view of the session. The sequencer already sent back a commit whose view missed a failed fetch,
and a notice counts as one, so no such commit is placed after its notice.

Request IDs are small numbers that start again on each connection. `initialize` therefore hands out an `Mcp-Session-Id`, which is hashed into the
call's ID and stored nowhere. Version 2026-07-28 has none, and scripts send none. For them a notice stops matching new calls once it has met a read.

The simulation does not send notices. A model test holds the session's rules against the whole history, and tests on three nodes cover the rest.

## What a read shows
The name and the content were two blocks, and some clients pass on only the first. Repeating the content in both would double the model's input,
so there is one block. Content that is not text was an embedded resource, which clients that pass on only text drop, so it is now base64 in that block.

## Charsets
An append in JSON to a Latin-1 shard could be encoded as Latin-1, which would keep the other bytes, but `€` then has to be refused. Converting the shard
to UTF-8 always works. A type gains a charset only if its content is not ASCII, so that programs which compare the type that they sent mostly see no change.

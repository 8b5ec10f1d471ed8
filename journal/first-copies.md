# Finding a retry's first copy

Chosen: **one table of the arrivals that have no outcome yet**, in `internal/core/arrival`. It has no clock, and both the HTTP server and the gateway write to it.

## The problem
A commit that gets 429, 503 or no answer is sent again with its key. Its plan is as old as its first copy, so the node must date it by that copy ([kb7](bugs/kb7-retry-after-503.md)).
Each way in which a node could miss the copy had been fixed by itself. At `42a5c23` there were four stores in two packages, and two extra readers of requests that fed them.
They had no common invariant, and only the count of a stall's requests had a test that needed no server.

They were also driven from a surprising place. `wait.Before` moved a request out of its batch, and on the way filed its keys and parsed the requests behind it.
So a wait inside a replica could run the HTTP parser, and a missing `wait.Before` could make an answer wrong.

## The design
An entry gains a sender, a key and a session as the node learns them. A commit is dated by the earliest entry that could be its copy.

| state | what is known | what a later commit with a key does | it was |
|---|---|---|---|
| unread | Nothing: it lay in a stalled node's socket. | It waits until the node has read them all. | `Server.backlog` |
| hidden | The sender. The key is in a body or a pipeline that is still being read. | It waits, for 2 s at most. | `Server.unseen` |
| broken off | The sender, and the length of an MCP post. | It takes the entry over, if its own length is about the same. | `Server.unnamed` |
| keyed | The sender and the key. | It takes the entry over. | `Server.unnamed` |
| named | The session and the key. | It takes the entry's arrival. | `Gateway.refused` |

A request is now entered where it fixes its arrival, in `exchange.arrive`. That call already came before every wait of a commit but one, the wait for the cluster's naming, which now has it too.

One commit's own arrival is an `arrival.Span`. It is closed once, and asserts that neither end moves afterwards. Writing it showed a leak: a commit that was dated by an earlier copy dropped its own barrier without closing it, and with it the room of any reads that it held.

Listing those waits also showed a stale accept: [a write at a mount](bugs/mounted-retry-forgets-first-copy.md) waited for the naming before it was known to be a commit.

## Cost
`BenchmarkRoundTrip` in `httpapi` has a gateway that does nothing. These are three alternate runs on eight idle cores.

| request | before, µs | after, µs | allocations |
|---|---|---|---|
| GET | 48.8, 49.5, 51.2 | 48.4, 49.3, 49.5 | 9 in both |
| PUT with a key | 48.8, 49.9, 50.4 | 49.0, 50.7, 51.5 | 10 in both |

In the gateway a commit with a key takes the table's lock twice, as it took the old map's.

## Options
Only the last was built. The others are reasoned, and have no figures.

| option | why not |
|---|---|
| Enter every request at its first byte. | It is the simplest to state, but a plain GET or PUT would pay a lock and a map entry. Unread requests have nothing to tell them apart, so a count does as well. |
| Keep only the named state, and call the rest a limit. | A retry at another node defeats all five anyway. But stale retries that are rejected today would be accepted. |
| One bounded map for all states. | Requests with made-up tokens could push out the entries of real commits, and a connection's live entry could be evicted. |
| A cache library for the bound. | Otter may refuse a new entry, which is the one that matters. |
| **One table, with an index for each thing that can be known.** | |

## Wrong guesses
- I expected to merge the two tolerances on a post's length, 4 bytes and 256. They guard opposite risks. A broken-off entry is used up by the first post that matches, so a wide match gives it to the wrong post. A hidden entry only makes a post wait, so a narrow match lets a retry through.
- I expected the code to shrink. It is no shorter: reading a refused post for its keys, and reading ahead in a pipeline, are sources of facts and not stores, and both had to stay.
- My first version stopped counting a request as unread once its handler had seen its key. A stall between that moment and the gateway would have left it in no state at all. It now counts until it leaves its handler or its batch.

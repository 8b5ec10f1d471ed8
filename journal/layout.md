# Where the packages are cut

## The problem
Three packages each did several jobs: `consensus` (4,000 lines), `replica` (5,400) and `httpapi`. A reader could not tell which
state a file might touch. About a hundred timeouts lay beside their code, and a test checked 13 relations, nearly all within one package.

## The rule for a cut
A part became a package only if it shares no lock or goroutine with the rest, so that its exported surface is small. No cut may add an
allocation to a request's path. At first none could add an interface call either. That rule was never timed, and [it was wrong](#cutting-http11-out).

| cut | commit | left together, and why |
|---|---|---|
| `consensus/submit`, `protocol`, `sentset`, `feed` | 6383934 | The peer, the member and the leader. One goroutine owns all three, and each embeds the one before. A package for each would export most of their fields. The rule for rejoining is apart already, in `core/rejoin`. |
| `replica/route`, `staging`, `recovery` | 89e1846 | A replica's state, its answers and its collection. All three work under the replica's mutex, on its batch and its indexes. |
| `server/schedule` | 67b22c1 | Connections, batches and exchanges. Each calls the other two for every request, so a cut would need interfaces on that path. |

The cuts that were left out were judged from the code, and not built.

Two things showed on the way. A listing chose its nodes by a copy of the rule that other questions use, and now shares it.
And the tick that the leader agrees to was stored outside the ticker's lock, though each listener has a poller of its own.

## Cutting HTTP/1.1 out
By 42a5c23 `httpapi` had grown to 5,000 lines, and 109 of the 345 recorded bugs named it. Its type `exchange` had about 40 fields and 157 methods in 35 files.
Any of them could set the flags for "the body is unread", "this answer is the last" and "the write broke", and eleven files did.

`server/http1` (b348056) now has connections, TLS, the parser and the framing of bodies. Those flags are private to it, and the linter lets it import no session or gateway.
It calls back through one interface of five methods. What TCP shows of an answer after the write comes as one value, a `Fate`.

| option | result |
|---|---|
| Move the batches too | Not built. Eight of a batch's nine queues hold requests that wait for a round, a lobby or an announcement. `http1` would have had to know those steps, or to run them blindly through a callback for each. |
| A `Handler` that is called for each request, as in `net/http` | Not built. A request here stops and goes on, on other goroutines, so one call cannot hold it. |
| Steps that the user calls, on values that it owns | Chosen. `Request` and `Answer` lie inside the pooled exchange, so the cut allocates nothing. |

We had guessed that interface calls on this path would show. `BenchmarkRoundTrip` sends one request at a time, with 15 KB of content, to a gateway that costs nothing.
The two builds took turns, five times each, on eight cores of their own.

| | before, µs | after, µs | allocations, before and after |
|---|---|---|---|
| GET | 45.7 (44.6 to 51.2) | 46.8 (44.0 to 47.8) | 3 |
| PUT | 46.4 (44.6 to 51.3) | 46.5 (44.9 to 53.1) | 4 |

The medians differ by less than the runs do. Most of that time is the kernel's, so the benchmark would not show a change of under a microsecond or two.

The cut left `exchange` with 19 fields. Besides `http1`'s two types, a `budget` has the deadline, a `buffer` the body's memory, a `step` the rest of a handler, and an `answer` the texts.
`fetch`, `change` and `post` have the state of one kind of request each. Reading, skimming and skipping a body had each tracked its framing, and now all call `Request.Read`.
The query had been parsed for every request, though only three routes use it.

The reader of chunks is our own, in 80 lines. That of `net/http` refuses `4 ;a=b`, which RFC 9112 allows, and fasthttp does not export its own. A fuzz test compares ours with the first.

## Timeouts
`base/timing` (47b0dd1) has those that depend on one in another part, and a test of 36 relations. All held with the values as they were.
Moving every duration there was rejected: most depend on nothing, and are clearer beside their code. Bounds on sizes were not moved.

## Assertions
They are always on. With them, 1,120 seeds of the simulation passed. Two were tried and dropped, because the tests' own models break them
on purpose: that a batch's barrier is a position already given out, and that a new member ID has never run on the disk.

## For the release

| step | what was done |
|---|---|
| One word for one thing | A `round` of checkpoints is a cycle, and of a restart's heartbeats a poll. A `member` of a round is a participant, of a convoy a rider, and of a status a summary. A replica's `tenure` is its assignment. `backlog` is only a replica's, and `retract` only a read's. `untaken` had gone with the rewrite of the edge. |
| Who speaks for a node | `consensus/hosts` has the sightings, the roster and the bars, and gets the map through an interface of two methods. `Peer` lost seven fields. It still sends, stores and stops. |
| Decoders that repeated `Fields` | A revision has a type parameter for its text, so one `Fields` gives strings or byte slices. Strings that point into the buffer would have been shorter, but one that is kept would change under its owner. |
| The architecture page | 5,900 words became under 1,300. The rest moved to `docs/design` as it was. |

Two steps were not taken.

- **A package for `replica`'s client.** The review took it to share nothing with the replicas. But most of its questions first try the node's own replica, by the same type that answers other nodes, and nineteen files now have both halves.
  Splitting means exporting each question and answer, in the code that the record of commits and search were being built on. The choice of whom to ask is already in `replica/route`.
- **Types that embed their owner.** `gateway.commit`, `consensus.member` and `consensus.leaderState` still do, as do some workers in `replica` and `storage`. Naming the field would only lengthen each line.
  A small interface needs the commit's lookups to be gathered first: the gateway calls about thirty of the store's methods.

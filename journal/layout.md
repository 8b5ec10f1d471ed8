# Where the packages are cut

## The problem
Three packages each did several jobs: `consensus` (4,000 lines), `replica` (5,400) and `httpapi`. A reader could not tell which
state a file might touch. About a hundred timeouts lay beside their code, and a test checked 13 relations, nearly all within one package.

## The rule for a cut
A part became a package only if it shares no lock or goroutine with the rest, so that its exported surface is small. No cut may add an
interface call or an allocation to a request's path. That was checked by reading, and not timed.

| cut | commit | left together, and why |
|---|---|---|
| `consensus/submit`, `protocol`, `sentset`, `feed` | 6383934 | The peer, the member and the leader. One goroutine owns all three, and each embeds the one before. A package for each would export most of their fields. The rule for rejoining is apart already, in `core/rejoin`. |
| `replica/route`, `staging`, `recovery` | 89e1846 | A replica's state, its answers and its collection. All three work under the replica's mutex, on its batch and its indexes. |
| `server/schedule` | 67b22c1 | Connections, batches and exchanges. Each calls the other two for every request, so a cut would need interfaces on that path. |

The cuts that were left out were judged from the code, and not built.

Two things showed on the way. A listing chose its nodes by a copy of the rule that other questions use, and now shares it.
And the tick that the leader agrees to was stored outside the ticker's lock, though each listener has a poller of its own.

## Timeouts
`base/timing` (47b0dd1) has those that depend on one in another part, and a test of 36 relations. All held with the values as they were.
Moving every duration there was rejected: most depend on nothing, and are clearer beside their code. Bounds on sizes were not moved.

## Assertions
They are always on. With them, 1,120 seeds of the simulation passed. Two were tried and dropped, because the tests' own models break them
on purpose: that a batch's barrier is a position already given out, and that a new member ID has never run on the disk.

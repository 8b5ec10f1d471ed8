# One log for reads, verdicts and deltas

[read-logs.md](read-logs.md) and [validation.md](validation.md) have the prototypes and their numbers. This is the
reasoning that came before them, and the parts that no prototype covered.

## The problem

The first plan kept read records out of consensus: a gateway wrote each to a majority of its session's replicas, and
took a ReadIndex barrier beside that. Listing what that needs showed how much it is: record ids, replacement markers
that carry the replacing record, a quorum collect at each commit, epochs, seals, and a sync on every replica for both
records and projections. Most of the plan's traps are there because records and verdicts are ordered by different means.

A linearizable read already pays for a trip to the leader and a majority. A read record is about 70 bytes. So putting
the record *in* that round costs no extra round trip, and then a read, its delivery and every commit have places in one order.

## What followed from it

- **Partitions never sync for a request.** They are projections, so they checkpoint every ten seconds and any one
  replica may answer. A session that lives for a second is written once.
- **The read rules became a pure function** of an ordered stream, testable against a naive model.
- **Recovery is a copy and a replay.** There is nothing to seal and no union to take.
- **The cost** is that every read passes through one leader. See [scale.md](scale.md) for where that ends.

## Validate before the log, not in it

The plan had the validator as Raft's state machine. Considered against running it on the leader alone, ahead of the log:

| | in the state machine | on the leader, ahead of the log |
|---|---|---|
| the log holds | requests, with every check | only decided events |
| validation runs on | every member | one |
| a snapshot holds | the windows, tens of MB | a position and the map, about 3 KB |
| the feed is | derived from the log, and buffered | the log itself |
| after a failover | nothing to rebuild | the window of sessions starts empty: one more round for commits in flight |

Only the second was built. Followers keep the window of writes from the events, so a new leader does not send every check back.

## Bodies

Putting everything in the log would have removed staging, repair and the sweep. On paper it fails at ten times the
peak: one rewrite in ten is 120 MB/s, which the leader would send several times over, and reads would queue behind
4 MiB bodies. So deltas go in the log and whole bodies do not. A delta needs no "hold its base" rule, since its base
is a committed blob that a majority has already.

## Wrong guesses

- **"A commit's first round is its arrival."** It is, unless the commit first waits for a remote replica or for staging.
  A scripted test had two commits of one session both win. The first fix gave every commit a 200 µs timer that took a
  barrier; that was replaced by taking one only just before a wait.
- **"Every read needs a receipt."** Half of all events said "delivered" about a read that replaced nothing. A gateway
  that has the session locally now skips those. The first version looked for the read itself in the local replica,
  which mostly had not applied it yet; the session as of the read's barrier is enough.
- **A receipt that never comes is not harmless.** A lone fetch then stays unsettled, and merging it with later HEADs
  lost its right to write. A script of a polling agent found that.
- **Rule 6 was first going to need the receipt.** Then killing a node just after a GET would have made the next commit
  `unread_target`. Letting a fetch count unless it was reported broken was wrong too; see [fetches.md](fetches.md).
- **"A listing may show changes after its record, since it is then stale anyway."** It was stale, but not linearizable: each
  partition answered at its own position, so a page could show a later create without an earlier one. An independent check
  reported one such listing in 617,211 reads; its record was lost, so this cause is inferred. Replicas now keep five seconds of
  creates and deletes, and answer as of the record's position.

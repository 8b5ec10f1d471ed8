# A leader that sees only claims

## The problem

From 60 servers to 99 the rate rose by 6%, because every byte passed through the leader. It needs few of them: it checks tags and positions, and only replicas read events.
It also took 5 to 8 µs to order an attempt, with ten million shards and a million sessions. So an operation is now split in two, and the windows are new.
All payloads still travel in entries. This is the format that lets relays store them elsewhere, and [members](members.md) has what that would gain.

## The split

| choice | why | what lost |
|---|---|---|
| `Op` stays the gateway's interface, and `Split.Add` makes both halves | Claims and payload cannot disagree, and no caller changed | Gateways building claims themselves |
| Each event leaves a mark in the claims: its kind and its owner's tag | New kinds and new fields of bodies need nothing of the sequencer | A claim for each kind of operation. It would save a byte a read |
| Rulings carry the stale reads of a rejection, and the base of a convoy's delta. `Join` rewrites the body, and so does the gateway, with the same function | The leader parsed and encoded three kinds of body. Now it parses none | |
| The leader leaves out of a carried bundle what it did not place | A log that is at its budget must not grow by what it sheds, nor by the deltas of commits that lost | Copying each submission whole |
| An entry has the tags of its writes even if it carries the bundle | `Join` compares them with the events, in both forms alike. That costs 12 bytes a write | |
| The leader already takes parcels, and names their bundles under a group's quorum | The benchmark drives the code that will ship. No map has a group, so the product drops any parcel | A stand-in for the leader's side |
| An entry opens with `80 00` | That is a padded zero, with which no earlier entry can begin. An entry without it is its own batch | |

**The new sequencer gives the old one's batch byte for byte.** `70cad2b` has both, and a test of 600,000 random operations, with convoys, tickets, rights, read sets and 22,000 rejections by the leader.
Every batch and every result was the same. The old one's Bloom filter was changed to hash tags for it. It was then taken out. The test that stays compares `Join` with what gateways are told, for carried and for stored bundles.

### Tags have no key

The plan was a keyed hash, with 10 bytes for a shard and 6 for a session. A tag is simply the start of the ID, which is a SHA-256 already.
A key would have to reach every gateway before its first operation, and be added to upgraded clusters. A prefix also gives the partition for nothing.
The price is that someone can search for a match: 2^38 hashes for two shards of their own, and 2^52 for any one of ten million others. Reads of the one would then fail while the other is in the window. No stale commit would pass.

A session has 8 bytes, since sharing one is not quite as harmless as the plan said. The leader tells a gateway that a session has no read left to replace, and it cannot tell that of two sessions at once.
The gateway would then skip a receipt, or the proof after a take-back. With 6 bytes and a name for each task, two would meet every 20 minutes at the target. With 8 it is once in two years.
A fifth of the simulation's seeds cut the tags of sessions and keys to three bits, with that one answer turned off. Shards' tags are not shortened there.

## The tables

| design | outcome |
|---|---|
| Two generations of 64 tables, as before | Each lookup looks in both, and a session fills a whole line. |
| Sets of four slots, where the oldest is overwritten and the horizon rises to it | Not built. One unlucky set decides the horizon for all, so by arithmetic a million sets would be about 4% full. |
| The same, with a horizon for each set | Not built. At a quarter full, 2% of old checks would be sent back, which is one commit in seven. |
| **Open addressing, ordered by age** | Kept. A write takes its home and pushes older slots along. A search for "written since p" stops at the first slot that is not. Expiry is free, since a slot before the horizon is empty. |

A slot is 16 bytes, or 32 for a session. Only a write that finds no room within 32 slots raises the horizon, and so no counter or sweep is needed.
The parts still grow one at a time. Those of sessions and keys grow only for what is under a minute old, so a small cluster does not pay for a million agents.

## Ordering

These are µs for each attempt in `BenchmarkAttempts`, which has ten million shards, a million sessions and full windows. **The aim of 2.5 was missed.** Only a quiet moment reaches it.

On a quiet machine of 32 cores, in turn:

| build | stored bundles | carried |
|---|---|---|
| the old sequencer, without its decoding and its coding of results | | 6.3, 6.4, 6.0 |
| the new one, with both | 3.6, 3.2, 2.9 | 4.0, 3.8, 4.1 |

Then each build ran once on each of six virtual machines. These are the medians, with the best and the worst.

| build | stored bundles | carried | decoding, on other goroutines |
|---|---|---|---|
| decoding on the ordering goroutine, and prefetch instructions for 16 operations at a time (`1b0673a`) | 4.1 (2.8 to 7.8) | 4.2 (3.2 to 11.2) | |
| prefetching 8 operations ahead, one by one (`2bfb4a4`) | 3.6 (3.0 to 7.0) | 5.0 (3.7 to 7.9) | |
| decoding elsewhere, and plain loads in a tight loop (`bcc690c`) | 3.1 (2.1 to 4.8) | 3.9 (3.2 to 6.0) | 1.7 |
| **that, a second line for reads and keys, and claims decoded into one piece of memory** (`dd24b9d`) | 2.9 (2.5 to 5.4) | 3.7 (3.3 to 6.5) | 0.9 |

The same binary varies twofold with the host, so only the whole step from the first row to the last means much. Three guesses were wrong.

- **That claims are so small that the ordering goroutine could decode them.** It saved a pool and the traffic between cores, and cost a quarter of the goroutine.
- **That a prefetch instruction beats a load.** In profiles 26 of them took 1.1 µs, however they were spread, and 43 loads in a loop took 0.6. Page walks under a hypervisor are the likely cause.
- **That memory is nearly all of it.** With windows that fit in the cache the second build was hardly quicker. The roofline of 26 random lines is 0.6 to 0.8 µs, and the rest is many small steps with branches that cannot be predicted.

Much of the decoding was an accident: a loop's variable escaped, and so was allocated anew for each operation.

Three nodes are no slower. On the quiet machine, in turn, an accept took 898, 796 and 860 µs of CPU before, and 913, 817 and 764 after. That build still decoded on the ordering goroutine.

## A new leader starts warm

A new leader had no window of sessions. So every gateway's copy of every session broke its chain, and every commit asked a replica, just when the cluster was catching up.

Followers now note each committed event under its session. They lack the claims, so a decision or a setback counts as the worst that it may have been, which is an event that every view must have.
**That makes a window of keys needless for them**: a commit whose view is from before its session's last decision is sent back whatever its key. So a follower parses no body, and keeps no keys.
It also keeps the prunes, and the recent writes, so that the new leader can reject at once. A stored bundle raises its horizon, unless its [relay](groups.md) has sent the follower its claims.

In `TestAnElectionCostsNoLookups` eight agents commit after an election, and none asks a replica. With a cold leader up to seven do. The test first passed either way, since the copies were of the very last position. What this gains under load at size has not been measured.
The simulation finds a planted follower that overlooks decisions at seed 6. It did not find one that overlooks reads, in 240 seeds and in 150 with a cruder form, so that plant was dropped.
It takes an agent that reads on one node and commits on another, across an election. `TestANewLeaderKnowsEnoughOfSessions` does catch it.
A deposed leader starts again with empty windows, since its own may hold what never committed.

## Four smaller traps

| trap | now |
|---|---|
| Sent sets were scanned for each commit, and 1,024 were kept | They are sorted, and 4,096 are kept. The scan of 224 took about 0.2 µs an attempt. |
| Each contested commit sent the leader a packet, for turns | News that concerns no hot shard waits for the next submission's packet. Any other still goes at once, since a turn waits for it. The packets were not counted again. |
| A node without a leader sent heartbeats to all | One that cannot vote asks the members and eight others, and the next eight after 3 s. Thirty nodes sent 7,830 a second, and now send under 3,600. A voter still asks all, since any node may know that its disk is old. |
| Floors assume that no cluster uses four million positions a second | A leader whose position has reached the clock's spaces its batches to that rate. A cluster that was never restored is years behind the clock, and is not slowed. |

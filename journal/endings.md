# Every read ends in one place

Chosen: **whoever ends a read says why, and one function decides what is left of it.** The code is `State.end` in `internal/core/session/ending.go`.

## The problem
A stale read that has been replaced [counts once more](roll-call.md#widened) while a node is away. That rule was a step before a fetch's receipt, while records ended in eleven places.
Each new kind of read had brought its own way to end, and each fix had added a case for one. An independent test then found seven more bugs, five of them wrong accepts.

## The rule

| a read ends | by | what is left |
|---|---|---|
| `byFetch` | a delivered fetch, listing, search or page | A forgiven read, if the gateway saw that it may have been stale. |
| `byAnswer` | a refusal, an outcome, or a version that is shown again | A forgiven read, unless the new one is stale whenever it is. |
| `byWrite` | the session's own write | Its reserves, unless the session had fetched the shard. |
| `forGood` | an echo, a reset, an accept in scope `commit`, or the operation that a fact was about | Nothing. |

A read that takes another's place is as old as that one. A rejection excuses [only the subjects that it names](bugs/other-question-forgives-retry.md), and an echo [only what came before its offer](bugs/receipt-forgives-retry.md).
Ended records are not stored, so [they change nothing that is](bugs/take-back-splits-replicas.md).

## Version 10
Replicas of release 9 apply the same events until `finalize`, so the rules hang on the highest version that the session's own events have named.
Decisions named it already. Glimpses do now, since a refusal or a page can end a read in a session that has had no decision. A plain read costs no byte more.
The old step stays, as `forgiveAsInVersion9`. It forgives all that a fetch may yet replace, and the new rule only what does end, so one could not serve for both.

## How it was checked

| check | result |
|---|---|
| 18 kinds of read and their 32 endings, each also repeated while current, under six ways to lose a node | Each stale retry is rejected, and the next attempt passes. With no loss, none is rejected. |
| Random events, given to a session that is read back before each and to one that is not | The same bytes. |
| Random events of versions 8 and 9, given to this package and to a copy of release 9's, also with a list of two | The same bytes, in 3,000 histories. The copy is not kept. |
| Three real processes, one of this build and two of release 9, with 180 random sessions | No session differed between nodes. With a node killed, 60 twins got the same verdicts from both builds, nine of them rejections. The node went back to release 9. After an upgrade and `finalize`, 60 of those sessions got through in two attempts at most. |
| Seeds, with each of seven old mistakes planted | Each was found, by seeds 9 to 93. |

The simulation's checker dates a retry only by a first copy that some node has read. So [the new agents](../internal/verify/sim/world/endings.go) know for themselves that their plan must not pass. The checker judges their rejections, and has learnt no excuse.

The usual load costs no more. `bench/compare --quick` ran three times by turns on a quiet machine of 32 cores. Release 9 took 978 to 1,022 µs for each accept, and the build with these rules and some other fixes took 960 to 983.

## What lost

| option | why not |
|---|---|
| A call of `forgive` in each of the five places. | The next kind of read would miss it again. |
| Asking the folder at each empty take whether it has changed, so that an idle poller has no forgiven read. | Not built. It is one more look-up for every poll, to spare one while a node is away. |
| Forgiving the fact that the session's own accepted take ends. | Not built. Every worker would lose an attempt for each task while a node is away. It stays a case of [kb7](bugs/kb7-retry-after-503.md). |

## Wrong turns
- We kept a read that a narrower refusal had ended, and did not see that [the next accept dropped it](bugs/weaker-refusal-forgives-retry.md). The table of tests always makes a read stale before it ends.
- More kinds of forgiven read meant more setbacks, and two of those switch the rule off. We saw that, and thought it could not be helped. A tester [showed a retry that release 9 rejects](bugs/feed-rejections-switch-off-forgiven.md), and it could.
- The new agents killed a node only in runs that have that fault. Those are one in twelve of all, with so many other faults that 30 seeds finished one story. They now do so in half of the other runs with faults too, and 130 seeds finished 134.
- The story of a take-back found nothing in 130 seeds. Its teammate had never written the large shard, since it called the wrong `put`.

The independent review of `namesReserve`, in the checker, found that it passes no wrong accept. But it does not ask whether the giver had read the version that is named, so it passes two groundless rejections that were flagged before. Commit `00f5f7ff` narrows it, and flags four such rejections. No seed has run with that, so it was taken back.

# Turns on declared shards

## The problem
Declared shards had no [turns](hot-shards.md), so that one slip could not hold up writers who merge. But then a PUT that is refused whenever its shard has moved never passes, unless its writer is the quickest.
So each doubt in a merge had to be settled [by a guess](bugs/merge-guesses-from-names.md), since a refusal meant starvation.

## The design
- The keeper counts every loss, but a session claims a declared shard only from its eighth in a row. Until then nothing of it is held.
- A commit claims its declared writes only if it has lost on one. So the turns of a hot plan do not reserve the log that is written with it.
- A turn alone that holds up a commit is followed by twice as long with no turn. The starving writers' reads are held meanwhile, and the oldest goes next.
- A declared shard that a commit only reads is an input like any other, and can be guarded.

No message has changed. A keeper of release 9 would queue every loser, so until `finalize` a gateway names a declared shard only after eight losses that it has seen itself.

## Options
Writers spend from a budget whose merges are all refused, in fake time, each attempt at a random node. These are the most attempts that one spend took. The test stops at 40.

| writers' think times | turns, with heats in the recovery | turns, with reads held in the recovery |
|---|---|---|
| 0.1, 0.3, 0.5 and 0.8 s | 18 | 11 |
| the same, before `finalize` | 24 | 21 |
| 2, 6, 10 and 16 s | 21 | 18 |
| seven of 0.1 s, and one of 1 s | 40 | 10 |
| twenty of 0.1 s, and one of 1 s | 31 | 19 |

With no turns the first row reaches 40 too. The first design was the recovery that light writes get. There the next turn goes to whichever read comes first, and that is a quick writer's.

These were not built:

| option | why not |
|---|---|
| The turns of any other shard | Two slow losers start a queue. On a busy board five others win at once, so each loser is overdue and reserves it. |
| Counting only at the gateway | Behind a balancer it sees a part of the losses, and not the accept that ends them. |
| Letting the last writer's word win, if its PUT has changed that word | "amber" then replaces a "red" that its writer never saw. |

## The cost
Beside twelve writers who always starve, one whose PUTs merge waited for 18.5 s of 60.
A PUT that leaves out an entry at each attempt is now stored in its turn, as it always was on a quiet list. Its session has read that entry.

The scripted team of 100 ran on three nodes, on a host with over ten runnable threads for each core. Both builds ran at once, once for each row. No accept was unsound, and no update was lost.

| before / after | tasks a minute | calls a task | share of the time that agents waited |
|---|---|---|---|
| 4,000 specs, at six times the speed | 113.9 / 118.0 | 5.57 / 5.61 | 22% / 20% |
| all pick the first open task, with no deal, at twice the speed | 14.4 / 14.8 | 86 / 58 | 4% / 28% |

The first row waited for the host. In the second most claims collide, so turns are in constant use, and they cost no tasks.

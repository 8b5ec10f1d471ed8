# Checks that can fail

A review of `7a78ec15` by a model found three ways in which the tests had stopped being able to fail. Eleven checks were marked `ByChance`, which passed on any outcome.
Three commits had loosened a test after it failed. And the checker had gained 538 lines and lost 36, mostly to excuse rejections, with no count of how often it did.

## Fixed schedules

A mark of an open bug now always fails once the bug has gone. Each test had to stop depending on a race.

| test of | the race | now | runs, all alike |
|---|---|---|---|
| kb7, a retry after its first node is lost | After the outage that node could tell the others before it crashed (11 of 450 runs). | Two tests. The node is cut off before the copy comes, which shows the bug; or it has 2 s to tell, and the retry must be rejected. | 400 each |
| kb7, a retry at a paused node | A wrong accept was excused if the retry had waited 1.8 s for a pipeline. | No excuse. Such a retry has since been made to get 503. | 4 |
| kb8, joined packets | A stall could stretch the gap until the date was right. | The socket's dating is called on a fake clock. | 100 |
| kb9, an unread or lost answer (two checks) | A stall in the write, or a take-back before the commit. | The gateway takes nothing back, so the commit always wins. A fetch whose write stalled is made again, before any commit. | 200, 20 at a time on one core |
| KB16 | None was found. | `Open`. | 1,000 |
| an emptied founder | Which delays reach the bug. | The shortest must. | 60 before the mark was moved |
| unshown reads (two checks) | The close could come too late. | Pipes and a fake clock. | 200 |
| a reset at a paused node | The connection could be opened within 20 ms of the read. Neither case was the one that is open. | It is opened 300 ms later, and both cases are assertions. A third, on an old connection, shows the bug. | 4 |
| KB14 | HAProxy may close or reset, and only a close is proof. | Go's own reverse proxy, on pipes. HAProxy is no longer in this test. | 200 |

Wrong guesses on the way:

- Losing only the first node's doubts and submissions looked like enough for kb7. That node then never became ready, and all 600 runs failed.
- On pipes the dry run's bug seemed to have gone, in 200 runs of 200. I blamed a timeout, and then the order of two events at one instant. In fact a node could not see that a pipe had been closed, so no run of a tool ever ended. `ByChance` would have hidden that the test had stopped testing.
- A longer `--timeout` would not have saved the paused node's retry, since its wait is at most 2 s.

The other choice for real sockets was to try until the bug shows. That can fail, but it reruns a test until it passes, so it was not built.

## The three loosened tests

| commit | it had | now |
|---|---|---|
| `c910d354` | let seed 500 fail as expected, with its history unchecked | The marks are gone. Any change of the source redraws the seeds, so a mark is out of date by the next commit, and the bug has a test of its own. |
| `bbcda4ac` | turned kb7's `Open` into `ByChance` | See above. |
| `1ff347c7` | played the protocols' comparison up to four times after a stall | It is played once, on a fake clock. It no longer uses real sockets. That commit's other change only waits for a line of the log, and stays. |

Seed 910177 was [a bug of the product](bugs/restart-rejects-forked-session.md).

## Counting excuses

| way | result |
|---|---|
| Count each time that an excuse's condition holds. | Not built. Most conditions hold for answers that pass anyway, so the count would follow the load. |
| Check the whole history again without each. | [Done by hand before](earlier-forms.md#the-checkers-excuses-again). It takes 19 more checks. The simulation does it for its own three, since its histories are small. |
| Check a session again without each, one at a time. | Built first, in "Count the answers that need each of the checker's excuses". In 60 seeds 170 answers needed an excuse, and the rows explained only 71. The others were covered twice, mostly by an excuse that asks for nothing but a fault. |
| Take them away one after another, the vaguest first. | Chosen. The rows add up. An answer that only a vague excuse covers is one that nobody has explained. |

A session is first checked without any, and only one that then fails is checked further. With spans of doubt, on 500,000 requests and a very busy machine, the benchmark's CPU time went from 5.6, 6.1 and 6.1 s to 8.1, 7.9 and 8.2 s. That includes making the history.

Seeds 100 to 129 needed these. They are the figures to beat.

| excuse | answers | seeds |
|---|---|---|
| a request's arrival was in doubt | 56 | 20 |
| the reads at a commit's arrival were no longer known | 40 | 11 |
| an answered fetch permitted no write | 14 | 6 |
| an answered fetch replaced no read | 14 | 9 |
| five others | 6 | |
| the world's own: the rest of a stream; a broken post | 2; 2 | 2; 1 |

The world's windows for dating a request and for a fetch's last write were needed in none of 90 seeds, so they may be wider than the product needs.
Not counted: the doubt that any history leaves, such as a lost answer; the stand-in for a fetch that the client dropped; and a node that may stop.

## The independent check of clients' records

That check is a separate program, by a model, which shares no code with the project. It had been brought up to the rules of version 8 too generously.
Each tightening got a made-up history of a few requests, appended to a real record. All 12 passed before, and all are caught now.

| rule | too loose | now |
|---|---|---|
| A refusal's read, for accepts | Any replay, duplicate or failed GET of the session switched it off, and parallel commits were never checked. | Each attempt that gets `unread_target` is a read, in any session, if the shard existed throughout. It is not sure if it names every write near a fault. Only a delivered fetch, a reset, an echo, a take, an accept in scope `commit`, or a write of that shard that is accepted or refused otherwise may end it. One record had 141 such checks, for 25. |
| A refusal's read, for rejections | It never ended. | It ends at a fetch, a reset, an accepted write of its shard, or an accept in scope `commit`. It must match `read`, and cannot reject a write of that shard. |
| A replaced read counts once more | Any fault in the session's life allowed it, without end. | The commit has a key or its session has used MCP, the last rejection did not name the read, and there was a fault since the read or a wait of 150 ms. Two are allowed for each accept; a retry with no fetch between is the same one. A reset clears them. |
| A slow reset or commit | It excused any shard until the next reset. | It excuses reads from one second before its fault on, until a decision and then a fetch. |
| A replay names no version | It was excused as an open bug. | It is a violation. |
| An answer within 4 s | The time began at the write, so a late request with no answer passed. | With no answer it begins at the start. |
| A blind write's `unread_target` | Any delay excused it. | It names every write, and the session was active in the span. |
| A stale feed | Any page that the session had read justified one. | Another session has written beneath the prefix, unless budgets are tiny or the read was copied. |
| `GET /v1/session` | It could omit an `out_of_bounds` beside any whole read. | It showed twice, and is meant: a fetch from before the commit implies that answer. The manual now says so, and only that case passes. |

With these, `7a78ec15` had no violation in 399,302 requests under 11 faults. Nor had a rolling upgrade from it, with a rollback and `finalize`, in 340,674 under 14.
The check still only counts a stale accept after a first copy or a cancellation was lost: 12 in the first run and 43 in the second. A needless rejection of a planning agent near a fault is only counted too.

# A rejection shows the changes, and a receipt stands in for the fetch

## The problem
A rejection costs an agent two model calls: one to ask for what has changed, and one to plan again. The server knows what has changed when it rejects.
But it cannot simply show that and count it as a fetch. A client that retries blindly gets the same answer, and its old plan would then pass.
So what is shown counts like a HEAD, and helps only once a later commit echoes a random number from that answer.

## Who gets changes
This was the hard part. A version that is shown must count, and the next fetch must not replace it: the model may have planned on the diff, and fetched in the same turn.
So for an agent that ignores the changes, each one is a new way to be rejected. On a busy shard it would be shown version 2, fetch 3, be rejected for 2, be shown 4, and so on for ever.

| option | outcome |
|---|---|
| Always. | It starves programs that were written before receipts, as above. Not built. |
| Always, and let the next fetch replace a change. | It accepts a plan that rests on the diff, once a parallel fetch has seen a newer version. Not built. |
| Only if asked. | Right for HTTP, where a program has to change in order to echo at all. It is useless for MCP: a model can learn an argument from a schema, and cannot set a header. |
| By default for MCP, but not twice in a row to a session that ignored them. | Nobody starves. With a session for each task, a fleet that never echoes still pays at each task's first rejection. |
| The same, and a node stops after 64 offers to a token that has not echoed, but for one in 64. | Chosen. |

`closed-mcp` never echoes. These are three alternating runs of 7 s each at `--scale 0.1 --load 3`, with about 1.2 attempts for each accept. Other work shared the machine's memory and caches.

| unasked changes | µs for each accept | median |
|---|---|---|
| none | 1,638, 1,529, 1,492 | 1,529 |
| at each first rejection | 1,571, 1,629, 1,563 | 1,571 |
| until 64 go unechoed | 1,463, 1,543, 1,487 | 1,487 |

So offers to all cost about 3%, which is within these runs' noise, and I had guessed 5 to 10%. The limit was kept for the rejections that it prevents: these agents fetch again within milliseconds, and a model takes seconds.

By HTTP an agent that does not ask takes no new step. In a profile of `closed` at `3cee347`, none of 2,202 samples was in new code, and the two functions of a session that changed had 0.6% in all.
On a quiet machine of 32 cores, three alternating pairs gave 1,107, 856 and 759 µs for each accept before that commit, and 950, 820 and 782 after it. The attempts for each accept were 1.24 to 1.30, and 1.25 to 1.29.
Timed runs cannot resolve 3%. On a busy machine six pairs gave 774 to 2,087 µs and 1,120 to 2,239, and the later build was the slower in five.

## All or nothing
A rejection could show what fits and link to the rest. But the agent then makes its call for the rest anyway, gains nothing, and carries more versions that count against it. With all or nothing, a receipt always means that no fetch is needed.
A listing is never shown. Its change is a set of names that no replica keeps for long, and agents that list busy folders should take from them instead.

## Where the record goes
| option | why not, or why |
|---|---|
| In the rejection's own event. | It saves a round. But the leader writes many rejections itself and has no content, so it cannot know whether the diff will fit. And a rejection may then be held for seconds, by which time its versions are old. |
| One ordinary read for each shard. | Each would need its own receipt in the log, and they would be of different positions. |
| One event after the rejection, with the claims of a commit. | Chosen. The leader's checks already prove that the versions are current, that the fetches under the diffs were sent, and that no reset, cancellation or take-back has come between. It needed no new claim. |

My first plan dated each change by its version's own position, and needed no checks. But `Thought` and the test for a delayed commit both take a read's position for the time at which the agent saw it.

The session keeps one offer, outside its records, so a session that has none pays one nil pointer. A view marks each read as confirmed or replaced by an echo. The gateway applies the marks and the decision applies the same function, so the two cannot differ.
What an echo replaces ends at the echo's decision, and not at the offer. Otherwise a blind commit that was in flight beside the echo would pass.

At first an offer gave up if the leader could not vouch for the commit's view. The test with a window of one entry then failed now and then, and so would any rejection after a long hold. It now takes a new view.

## Turns
An agent that echoes makes no fetch, and turns are given to fetches. Two designs were built. The first, in `3cee347`, shows nothing for a hot shard. The second asks for the turn as the fetch would have, and then shows the version after the hold.

These are single runs in simulated time, on three nodes: 600 s of writers of one shard, who plan for 4 s and take 1 s to ask for a fetch. Each cell is model calls for each accept.

| writers | timeout | all fetch | all echo, first design | all echo, second design | half and half, second design: fetching, echoing |
|---|---|---|---|---|---|
| 4 | 3.8 s | 5.0 | 5.0 | 4.1 | 4.7, 4.0 |
| 14 | 3.8 s | 10.4 | 10.4 | 9.4 | 9.8, 9.5 |
| 50 | 3.8 s | 26.7 | 26.2 | 26.4 | 26.9, 27.2 |
| 4 | 60 s | 4.0 | 4.0 | 3.0 | 4.0, 3.0 |
| 14 | 60 s | 4.0 | 4.0 | 3.3 | 4.2, 3.2 |
| 50 | 60 s | 5.7 | 5.6 | 5.1 | 5.8, 5.1 |

The first design saves nothing, since any shard with two slow losers has turns. The second keeps the accepts (14.3 to 19.7 a minute, against 15.0 to 19.6). In a mixed fleet each half won 47 to 53% of them, and their longest tasks differed by 10% at most.

In a long queue the rejection is held to its deadline, and shows nothing. That is as it should be. To show changes there would swap a short call and a second hold for an earlier plan that is bound to lose.

## The team
[docs/team.md](earlier-figures.md#receipts-and-sub-agents) has the figures.

An echo saves one call for each rejection, or nearly, wherever turns are short or absent. The gain in tasks is 5% for agents that read parts, who are seldom rejected, and 15% for 300 who read whole specs.
In a race for one board the calls fall by a third and the attempts rise by as much, since everybody comes back sooner. Receipts do not cure contention.

## What the checker found
The swarm's first run with echoes had 4,543 versions with two contents. The fault was the swarm's. A diff may start from the session's own write (rule 5), and the agent applied it to the text from before its edit.
A real model has the same work to do. The diff's first line names the version, which is the position that its write returned.

One planted bug, a diff from a version that was never sent, was at first not found in 40 seeds: the leader refused the offer for its empty claim. The plant now skips that claim too.

# Appends, adds and takes that need no read

## The problem

A team of 100 agents that shared a board, a log and a budget needed 41 attempts for each accept. To add a line an agent had to read the log, and that read
made every other line a conflict. [The team's entry](team.md) has what these operations gain there. This entry has how they were kept safe.

## What a blind write leaves behind

| option | why not |
|---|---|
| Rule 5 as it was: the writer has fetched the new version | It could then PUT over text that it never saw. |
| The same, but only when the append creates the shard | That is safe, and was how it worked. But the first agent to log a line would hold a whole read of the log, and be rejected from then on. |
| No read at all (chosen) | A program that creates a shard by an append and then replaces it must now fetch it first. |

One case needed more. A session that creates a shard with a PUT and appends to it in parallel has no read when the append arrives, and gains one a moment later.
Its own append would make that stale. So the decision names the version that the append followed, and the session moves its read on only if it wrote that very version.

A blind commit is also no decision under rule 4. Otherwise: read 900, log a line, somebody writes 300, fetch again, and a plan for 900 is accepted.

## The two 409s as reads

| `out_of_bounds` as a read of | verdict |
|---|---|
| the whole shard | Every other agent's add would make it stale. |
| the value at the pointer | The same for that number, though the agent was never told the value. |
| whether that very add fails (chosen) | It is one more question about a part, and is checked by the same code. |

We considered letting any add at the same pointer replace that read. But "500 is too much, so spend 100" rests on the refusal, so only the same add does.

An empty folder is a listing whose reach has no names. The rules for pages then do the rest: any real page replaces it, and a merge with a real listing
gives a real listing, which no take can replace.

The first design put these reads into the decision. But a replay must record them again, and has no decision. So both times they are a read event of their own,
which follows the outcome and is dated by it. That costs those two answers a second round, and leaves one path. The new read ends the old one, so an agent that polls always has one.

## The answer to a take

It could have been a record in the decision, with a receipt of its own. That would have needed a second way into delivery, cancellation and take-backs.
It is an ordinary fetch after the commit instead, at the cost of a round. A replay makes the same fetch. If it finds another version, it is withdrawn, and the content is left out.

A take promises any shard, so it rests on two names, and not on a folder that every other take changes. It tries the first name, and after a lost race draws from 512.
We did not measure other numbers.

## What went wrong

- [A commit that had got 503 kept its shard's queue for ever](bugs/pursued-commit-keeps-queue.md).
- The simulation found a take that got `unread_target` with no name, in 4 of 100 seeds. Its reads at arrival were partly forgotten, and it had chosen no shard. It now names its folder.

## In the simulation

It finds six planted bugs in these operations, each within 50 seeds. A seventh, which leaves out the check that a folder is still empty, was not found in 89 seeds, and is not on its list.

## Not done

A taken shard has no lease. An agent whose `out_of_bounds` has gone stale, and that no longer wants that add, can clear the read only by fetching the whole shard.

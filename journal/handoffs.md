# Forks, joins, and resets that keep reads

## The problem
Sub-agents that share a session hide each other's writes ([sub-agents](sub-agents.md)). With a session each, what a parent tells its child is not checked at all.
In a trial at `42a5c23`, 2.9% of accepted commits rested on a passage that had changed since the parent read it.
And an agent that compacts its memory could only keep every read or none: 3,905 of its 5,377 rejections named specs that it had dropped.

## Copy or refer
| option | why not, or why |
|---|---|
| The child refers to its parent, and a commit checks both. | Every commit would need views of two partitions, and a claim on each. The parent's later fetches and resets would change what the child rests on. |
| The child's launcher repeats the reads. | They would be of today's versions, which is the very fault. |
| One event on the destination has the reads. | Chosen. Events stay facts about one session, and the sequencer did not change. It costs about 15 bytes and the name for each read, so one request is bounded at 1 MiB. |

A fork and a join turned out to be one operation. The request goes to the session that changes, because its key's outcome is stored with that session.
Each is a decision in the log, so keys, replays, hang-ups, rights and failover are the commit's own code. It is no decision under rule 4.

Only the oldest read of each shard is copied, since the others are stale only if it is. A part needs each different answer, since an answer can change back.
Twenty children bring their parent's reads back twenty times. As separate records they would be merged with the parent's own fetch, which could cost it its right to write. So equal copies share a record.

## Mistakes that fail safely
A launcher's slip here would end a read in silence, so each one is refused.

- A name in `keep` or `only` that was never read gets 422. It is most likely a misspelling of one that was.
- `DELETE /v1/session?keep=a`, or with `keep` in its body, would have been a whole reset. It gets 400, and keeping has a route of its own, which an older node refuses.
- A `from` that has never read cannot be refused, since a parent may delegate at once. The answer says `"copied": 0`.

A kept read permits no write. It could have, since the session did fetch the shard. But the agent now has a summary, and a whole write from that loses text.

## What it gains and costs
[docs/team.md](earlier-figures.md#receipts-and-sub-agents) has the figures.

The swarm's team reproduces the trial: 3.1% of its tasks rest on a changed passage if it reads whole specs, and 2.5% if it reads sections. With a fork none does.
A whole fork costs the readers of whole specs a fifth of their tasks, because the child is also held to four specs that its parent only skimmed. That is why `only` was added. It brings the cost to 7%, and reading parts to 2 to 5%.
The same team with a whole fork and no echoes made 11.0 calls a task, against 9.6.

The gain of keeping reads through a reset was not measured: the team has a session for each task.

## The frameworks
Each example is about 20 lines, and all three passed the same four scripted scenes on three real nodes: OpenAI Agents 0.20.0, Vercel AI 7.1.27 and deepagents 1.18.0, on Node 20.
None can use its framework's usual sub-agent, which is built once with its parent's tools. Each makes a new MCP client for each task. No real model was tried.

## The checker
Sessions now depend on each other, in cycles: a parent's reads reach its child and come back. Following them in order of time would mean building each memory again for every fork.
The checker instead bounds copies from both sides in one pass. A copy may have brought whatever its source or that one's sources ever read, and must have brought what its source itself had read and still held.
So it does not notice the loss of a copy's copy. The server has no path that treats one differently.

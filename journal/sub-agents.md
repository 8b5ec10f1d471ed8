# Sub-agents name the version that they read

## The problem
Frameworks hand a parent's MCP tools to its sub-agents, so all of them are one session. Three sub-agents each read a budget of 1,000 and spent 400.
All three were accepted, and 600 was left. By rule 5 the first one's write counts as read by the other two.
The server cannot tell them apart ([shared-names](shared-names.md)). But a model knows what it was shown, and a tool's schema can ask for that with no change to the agent.

## The trial
Three real nodes served OpenAI Agents 0.20, Vercel AI 7.1 and deepagents 1.18. The model was a script behind a loopback endpoint. It read again after
a rejection, and stopped when under 400 was left. Each cell is one run in each framework, and the three agreed. No real model was tried.

| the model | 42a5c23 | now, in scope `session` | now, in scope `commit` |
|---|---|---|---|
| gives `version` if the schema has it | 3 spend, 600 left | 2 spend, 200 left | 2 spend, 200 left |
| gives it only after a 422 | 3 spend, 600 left | 2 spend, 200 left | 2 spend, 200 left |
| never gives it | 3 spend, 600 left | none spends, 1,000 left | none spends, 1,000 left |

Eight scripted sub-agents of one session also raised a counter for 25 s, through any of five nodes, while the leader was killed three times.
Six gave versions and had 828 commits accepted, two gave none and had none accepted, and the counter ended at 828.

## When to ask
Only the last was built.

| option | why |
|---|---|
| Always. | It breaks every program that calls `write`, though most read a shard once and write it once. |
| Never insist. | A model that skips an optional argument loses updates as before. |
| After two fetches of one version with no decision between. | One sub-agent's unrelated commit may fall between the others' fetches. |
| After two such fetches, until the next write or fetch. | The second sub-agent's fetch would clear the way for the third, whose plan is as old as ever. |
| After any two fetches of one version, until a reset. | Chosen. One agent that reads a shard twice must give versions too, which costs it one call. |

A plain PUT is never asked: its agent has no schema to read.

## A mismatch is a stale read
A version could have been an `If-Match`, which was there already. But observe mode enforces conditions, and the schema makes every model send one,
so a fleet that only wanted to observe would have had its writes refused. As `stale_read` a mismatch is counted there and applied, and elsewhere names the writer.
The 422 leaves out the current version, since a model would copy it.

## Where the mark is kept
A list of shards for each session would grow without bound in scope `commit`. So the mark is one bit in the record of a read, which later records of that shard inherit.

We first meant an accept in scope `commit` to end the mark, since it ends the reads. Tracing the second model showed that this loses an update: after the first accept
the second sub-agent reads again, and the third then writes with no version. So a decision that retires marked reads names them in a Bloom filter of 64 bits, which the session keeps.
It is in the decision because replicas skip reads that are retired, and must still agree. A false positive asks for a version needlessly.

## What went wrong
The first version listed mismatches in the order of the writes. The leader adds to a rejection by binary search, so it named one shard twice. The simulation found that.

## What is left
See [KB13](bugs/KB13.md).

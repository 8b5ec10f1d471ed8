# KB13

Status: a limit of the idea.

**Found by** the models that wrote the read rules. [Several agents under one session name](../shared-names.md) has the trials and their figures.

**How it shows.** Agents that send one session name are one session. Each one's write counts as seen by the others, so they overwrite each other with 200.

**Why no fix is possible.** These two histories are the same requests, and may use the same connections, addresses and nodes:
1. Two agents each fetch a counter. Each then writes it one higher.
2. One agent fetches it twice, as parallel tool calls do, writes it, and then writes it again. Rule 5 promises this agent both accepts.

The argument was checked again against the rules as they are now, and stands: no rule looks at anything but the session's name and the order of its requests.
The roll call does not change that: every answer is delivered in both histories, and no request is a retry.
Five stricter rules were tried before. The only one that saved the updates, judging by connection, rejects any client with a pool.

**Why it is not refused either.** Two refusals were weighed.

| refusal | why not |
|---|---|
| Ask for `If-Match` once a name looks shared. | History 1 loses its update before there is any sign. And history 2 gives the same signs, so an agent that cannot be changed would be refused for good, however often it read again. |
| Always ask for `version` by MCP. | It would close the second case below, but not the third. It would refuse the plain read and write of every program that follows the released manual, and reading again would not help. |

**What narrows it.** Rule 12 rejects whole writes that are in flight together. A name that looks shared is reported. Two ways of sharing a name without meaning to are closed:
[http-proxy-uses-agents-own-login](http-proxy-uses-agents-own-login.md) and [join-advice-splits-sessions](join-advice-splits-sessions.md).

A write can [name the version that it rests on](../sub-agents.md), and an MCP write must once its session has fetched one version of the shard twice. That closes history 1 for MCP.

**What is left.**
- Plain HTTP, where an agent cannot be asked.
- A model that gives no version, if no two fetches met one version. One sub-agent writes a shard, another reads it, and the first writes it again from memory. The second's write is then accepted.
- A shard that a sub-agent read and does not write. If another sub-agent changes it, or reads it again, the session's read is current.
- A model that copies `current` from a rejection without reading.

**Test.** `TestAgentsThatShareANameLoseNoUpdate` in `internal/node`, expected to fail.

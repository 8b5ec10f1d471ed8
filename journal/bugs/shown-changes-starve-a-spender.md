# shown-changes-starve-a-spender

Status: fixed.

**Found by** the independent test of merges on three nodes, by a model.

**How it showed.** Under `--show-changes`, an agent that fetched again after each rejection, and echoed no receipt, never got through to a busy shard that was declared as `numbers`. Six attempts of six were rejected, in either scope.

**Cause.** Each rejection showed a value, which counts as a read until the session's next decision. So two values of the number counted at every attempt. Declared shards have no turns that could have ended this.

**Fix.** The agent has not asked for these changes, so they are now treated as MCP's are: a session that has ignored them is shown no more until its next accept.

**Siblings.** The same agent paid a needless rejection for each busy undeclared shard. One that sends `Prefer: diffs` and never echoes can still starve, and the manual tells it not to ask.

**Tests.** `TestAnAgentThatIgnoresReceiptsGetsThroughToABusyNumber` in `internal/server/httpapi`.

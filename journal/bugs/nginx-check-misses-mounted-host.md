# nginx-check-misses-mounted-host

Status: fixed.

**Found by** the independent test of [the fix that gave nginx its checks](nginx-keeps-using-lost-node.md), by a model. No release had those checks.

**How it showed.** Three nodes had `--mount wiki.internal=wiki/`, and agents used that host through the shipped file. With a follower cut off, 37 of 137 and 38 of 116 requests got 503. Under a plain host, 3 of 552 did.

**Cause.** A check had the agent's `Host`. Under a mounted host, `/routez` is the shard `wiki/routez`. So the node answered 400 at once, and nginx took it for sound.

**Fix.** A check has a host of its own, under `.invalid`. An address or `localhost` would not do, since either may be mounted. HAProxy's check sends no host.

**Test.** `TestNginxChecksANodeWhoseAgentsAskForAMountedHost` in `internal/verify/faulttest`.

# A rebuild waits for up to a day of old versions

Status: open.

**How it shows.** With 80 MB of shards, a wiped node was ready after 3.9 s on a busy host. With 1.5 GB of old versions besides, it took 17 s. It answered a read after 0.2 s, with its peers' help.
A partition's move waits for its old versions too, and a node takes only four moves at a time. So after a node is lost, most of its partitions stay a copy short for that much longer.
At the peak, the default limits allow about 90 GB on a node, which by arithmetic is five minutes.

**Cause.** Within a partition, current versions are fetched first. But readiness and moves wait for all, [so that replacing each disk in turn loses no history](old-versions-not-copied.md). That was cheap while a node kept 512 MiB.

**Why it is not simply fixed.** To wait only for current versions would bring that loss back: a move's source would drop its copy, and an operator would wipe the next node. Moves need a second stage, and operators a second sign that a node is whole.

**What to do.** Set `--history-budget` to what a rebuild can fetch in the time that you can afford.

**Test.** `TestARebuiltNodeIsReadyOnceItHasTheCurrentVersions` in `internal/node`.

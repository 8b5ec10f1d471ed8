# copy-livelock-on-slow-link

Status: fixed.

**Found by** the independent test of disks, by a model.

**How it showed.** A new node on a link of 8 Mbit/s got one partition in 60 s, for 55 MiB sent.

**Cause.** Each page of 1 MiB had 2 s, and four copies shared the link. After a timeout the copy began again from its first page, while the old one was still on its way.

**Fix.** The call for a page is [watched](feed-livelock-on-slow-link.md) instead, which also covers a sender whose disk is slow, for up to 20 s a page. Pages are 256 KiB, and the sender keeps an idle copy for a minute, where it was 10 s.
By arithmetic that is enough down to about 140 kbit/s.

**Siblings.** These are the other fixed timeouts on calls to replicas:

| call | before | now |
|---|---|---|
| a missing body | 1 s and its size at 8 Mbit/s, though 64 small ones shared the link; a livelock at 0.8 Mbit/s | watched |
| a question to a replica, such as for a shard's content | 0.5 s, after which all were asked afresh; a shard of 1 MiB gave 503 at 17 Mbit/s | watched after 0.5 s |
| prefetches of content, sessions, versions and names | one short try | unchanged: the request then asks in the way above |
| staging a body | the holder is asked whether it has come, behind it on its lane | unchanged: nothing is thrown away |

**Cost.** A copy takes four times as many round trips. A read of a large shard on a slow link still asks up to three replicas, which share the link.

**Test.** `TestANodeOnASlowLinkGetsItsShareOfThePartitions`, `TestANodeOnASlowLinkFetchesTheBodiesThatItLacks` and `TestALargeShardIsReadOverASlowLink` in `internal/node`. All failed before.
In the report's script the node got 52 partitions in 60 s, for 54 MiB.

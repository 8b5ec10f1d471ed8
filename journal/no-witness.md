# Should a witness keep the members' notes?

## The problem

A member may vote only if it knows a bound on what it has promised. Its note has that, and a power cut erases the note. So a sound majority waits for an absent member ([KB21](bugs/KB21.md)),
and old snapshots put back on most disks are believed ([KB4](bugs/KB4.md)). A model's review ran these histories on release 8 and on etcd 3.4.16, mostly once each. For the last column it kept the notes through the cut.

| history | etcd | Readgate | with notes that survive |
|---|---|---|---|
| a power cut, with one of three away | serves in 1.6 s | still 503 after 75 s | serves in 1.9 s |
| one old disk, while the commit's other holder is away | loses the write | 503, and then right | the same |
| three old disks | not run | loses the commit silently | 503, and names the old disk |

So outside state would give both safety and a quick return. The options below were reasoned, and none was built.

| option | why it lost |
|---|---|
| Repair by checksums, as TigerBeetle does. | An old snapshot fails no checksum. |
| A counter in a bucket, raised at each start. | Two snapshots of one run have the same count. |
| The log's end in a bucket, every second. | It misses a snapshot from the last second, so it proves nothing. |
| The same before every acknowledgement. | Every read would wait for the bucket. |
| A witness: a fourth process that syncs only the notes. | It works, and would replace over 600 lines. But in three zones it shares one with a member, and the loss of that zone would stop the cluster. |

## The choice

Losing a zone is far commoner than putting old snapshots back on most disks. So there is no witness, and [the known issues](../docs/known-issues.md#losses-that-need-outside-state) say that this is our choice.

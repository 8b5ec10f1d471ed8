# huge-session-never-copied

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** With `--max-reads 200000`, one session wrote, and so read, 199,000 shards with names of 500 bytes. A node whose disk was then emptied stayed at "catching up on 1 partitions", and logged no reason. That partition was left with two copies. With 90,000 such names, or 45 MB, the node was ready in 2.3 s.

**Cause.** A session's first part is one record of any size. A page of a copy holds whole records, and the transport drops a frame of over 64 MiB. So the copy starts again for ever. By arithmetic that takes about 120,000 reads of the longest names, twelve times the default limit.

**Fix.** A page may end inside a record, and the receiver joins the pieces. Only the message changes. Every page is now at most 256 KiB, so a large session no longer holds up its lane either.

**Not chosen.**
- Store the first part in pieces. That changes what is on disk, and old records would still need copying.
- Prune a session at a size. All replicas must prune at the same event, also beside an earlier release, so that needs a new rule in the log. Replicas encode a session at different moments, so the record's size will not do.
- Bound `--max-reads`. Clusters have stored higher values, which are sound with short names.

**Test.** `TestARecordOfAnySizeIsCopied` in `internal/replica/recovery`, which failed before. It copies one record of 64 MiB, since building such a session takes minutes.

# reads-fill-the-last-room

Status: open.

**Found by** the independent test of the system's limits, by a model.

**How it shows.** Each of three nodes had 180 MiB free, so commits were refused. Agents went on reading, 15,000 times a second, with a new session for each 100 reads. After 100 s the nodes exited for want of space, and again at each start: 3 runs of 3.

**Cause.** [The refusal](tombstones-fill-the-disk.md) covers only commits and hand-offs. Every read is still logged and stored, and sessions are pruned by `--session-budget` alone, whatever the disk has.

**No fix has been built.** These were weighed:

| option | what it needs |
|---|---|
| Refuse reads below a last margin | A second level in the nodes' plea, and so a new version. The docs and two tests promise that reads go on, with 1 MiB free. It is the likeliest fix. |
| Lower the budget of sessions to what is left | Agents would lose their sessions. Pruned names still leave tombstones, and the database frees room only by a compaction, which takes some. |
| A file in reserve, which a node deletes when it starts on a full disk | It would let the nodes start again, but not keep them up. |

**Test.** `TestReadsTakeNoMoreRoomOnDisksThatAreAboutToFill` in `internal/node`, expected to fail.

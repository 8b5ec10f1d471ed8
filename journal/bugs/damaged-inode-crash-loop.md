# damaged-inode-crash-loop

Status: fixed.

**Found by** the independent test of the stores, by a model, which flipped one bit of an inode on a real ext4.

**How it showed.** The node exited at every start, with `bad message`. That was seen for a file of tombstones, a table, an index of blobs, `raft/tally` and `node.json`.

**Cause.** Two assumptions. Only EIO from a read was taken for an unreadable file, but ext4 reports damaged metadata as EBADMSG or EUCLEAN, and a bad sector under an inode gives EIO from `open` and `stat`.
And a damaged file was set aside by a rename, but such a name cannot be renamed, removed or replaced.

**Fix.** One function says which errors mean an unreadable file, for all stores. The node notes the file of any failed call but a write or a sync. As before, the next start tries it again, so that a device which was away for a moment costs nothing.
That start also looks for other stuck names, since one block holds many inodes. A stuck name is left where it is, and all else moves away from it:

| where it lies | what happens |
|---|---|
| in the log or the database | That store is set aside whole, as for any damage. |
| among blobs, bundles, tombstones or copies | Its folder is set aside, and the sound files are moved back. A crash in between was thought harmless, but [was not](kill-while-setting-aside-hides-bodies.md). |
| directly in the node's directory | That may be a mount point. The stores move to `anew.new/`, which is renamed to `anew/` when all is ready. Every later start goes on there. |

**Siblings.** A copy of a partition would have tried for ever to store a peer's file of tombstones under a stuck name, so that now stops the node once. `REPLICATED` counts if it is listed, even if it cannot be read.

**What lost.** Logging a failed removal and going on would have served the tombstones alone, and left the name in the way of the next copy. A file system wrapper that gives stuck names other names would have had to sit under every call.

**Cost.** One exit. A build of version 7 does not know `anew/`, but it cannot start on that directory either, until `fsck` has freed the name. It then finds an empty or damaged disk, and copies from its peers.

**The limit.** If the node's directory itself cannot be listed or written, it exits at every start and names the error. A stuck `tokens.json` is as good as none.

**Tests.** `TestADamagedInodeStopsANodeOnceAtMost` and `TestADamagedInodeCostsASingleNodeNoOtherFile` in `internal/node`. Both failed before.

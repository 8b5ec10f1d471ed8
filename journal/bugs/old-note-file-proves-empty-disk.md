# old-note-file-proves-empty-disk

Status: fixed.

**Found by** a model that ran real processes, and had not written the code.

**How it showed.** Three nodes with `--note-file` stopped, and B's file was copied. B and C started, and committed without A. B then came back with the old file and an empty volume, as a pod would whose ConfigMap was never cleared.
A and B served, and 26 acknowledged commits were gone. The docs warned only of a file that is put back together with its directory.

**Cause.** The file's note counted like the one in a host's memory, which bounds a node's promises on any disk. Only a disk that is further along shows a note to be old, and an empty or older one never is.

**Fix.** A note from a file grants nothing to a disk that lacks anything which the note saw. It still shows that disk to be old. A loss now takes a file and a directory from the same stop, which is the stated limit.

**Cost.** A node that stopped cleanly and lost its volume needs both other members, as it does without the file.

**Test.** `TestANoteThatWasKeptElsewhereCountsOnlyWithItsOwnDisk` in `internal/storage/raftlog`.

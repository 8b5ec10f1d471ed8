# sync-changes-who-may-read

Status: fixed.

**Found by** an independent test of the released build, by a model.

**How it showed.** A replaced file got the owner and group of sync's process.

**Cause.** Only the mode was copied to the new file.

**Fix.** The owner, the group, the access list and other attributes are copied before any content is written. If the group or the list cannot be kept, the mode is narrowed so that nobody gains.

**Siblings.** A new file was made in sync's own folder, and so missed the group and the default list of the one that it went to. It is now created there. macOS's access lists are not copied.

**Test.** `TestAReplacedFileKeepsWhoMayReadIt`, in `internal/cli/mirror`.

# backup-replaces-symlink

Status: fixed.

**Found by** the independent test of reported faults, by a model.

**How it showed.** `backup` to a symbolic link succeeded, replaced the link with a file, and left the old backup on the volume that the link led to.

**Cause.** The name was checked through the link, and then renamed over.

**Fix.** The link is resolved first, and its target is replaced. A link that leads nowhere, as to a volume that is not mounted, is refused.

**Siblings.** `export` follows a link to its directory, and never replaces a file.

**Test.** `TestABackupGoesWhereItsLinkPoints` in `internal/cli/transfer`.

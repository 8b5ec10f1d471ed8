# killed-rotation-leaves-secrets

Status: fixed.

**Found by** the independent test of the stores and upgrades, by a model.

**How it showed.** `cluster rotate` was killed between its two files. Run again, it refused the `admin.token` that it had written. The new authority's key was left in `$TMPDIR`.

**Cause.** The token was written first, and only the secret marks a directory as begun. `renameio` makes its draft in `$TMPDIR` unless it is told otherwise, so nodes' keys and tokens passed through there too.

**Fix.** The secret is written first, and a later run makes a missing `admin.token` from it. Package `durable` keeps every draft beside its file, with that file's permissions. A kill can leave it there, so an import passes over a draft of `.readgate-versions`.
The command and the manual also say now that a backup's follower which uses the old token must be started with the new one.

**Cost.** None.

**Test.** `TestARunThatEndedBetweenItsTwoFilesIsCompleted` and `TestNoSecretPassesThroughTheTemporaryDirectory` in `internal/cli/rotate`.

**What the independent test of this fix found,** by a model.
- `import-takes-draft-of-versions`: a draft's name has two dots, and the import looked for one. So it still committed the draft, and passed over a user's `.readgate-versions2`. That is fixed; see `TestADraftOfTheVersionsIsNoShardAndAUsersFileIs`.
- A rerun from a read-only folder that lacks `admin.token` now fails, with the file's name, before any node changes. That is left, since the command is to leave the token there.
- A kill can leave a draft of a secret beside its file, readable only by its owner. Nothing deletes it.

# two-rotations-lose-the-secret

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Two runs of `cluster rotate` began together, with one directory. One succeeded, and the directory had the other's secret or token, which the cluster refused: 38 times of 160.

**Cause.** Each looked whether the files existed, and then wrote them by a rename, which replaces. Each went on with the secret in its own memory.

**Fix.** A secret and its token are created by a hard link, which replaces nothing. A run that loses reads the other's secret, and goes on with that, as a second run always could.

**Siblings.** `cluster secret` could leave one run's token beside the other's secret, and now one of the two fails. `cluster init` replaces no secret either.
A token that is not that of the secret beside it used to be left in silence. The rotation now stops before its first step, and says so.

**What lost.** A lock on the directory would leave a third file among the secrets. `RENAME_NOREPLACE` is Linux's alone. The link's price is that the directory's file system must have hard links.

**Tests.** `TestRunsThatStartTogetherGoOnWithTheSecretInTheirDirectory` in `internal/cli/rotate`, and `TestOnlyOneOfSeveralSecretsIsSavedInADirectory` in `internal/cli/enroll`.

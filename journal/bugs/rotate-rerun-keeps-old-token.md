# rotate-rerun-keeps-old-token

Status: fixed.

**Found by** the independent test of rights, by a model, which suspected it from reading `retireToken`. The independent test of clients and connectors, by a model, showed it on real processes.

**How it showed.** A rotation failed in its second step, and was run again with `--token-file` naming a node's own `admin.token`. It reported success. The old token was never retired, and had every right at a node whose file was put back.

**Cause.** The command retired the token that it had been given, unless that was the new one. The first run had overwritten the file, which may have been the operator's only copy.

**Fix.** A node adds its token to `admin.token.replaced` before it replaces it, and tells the command. The command retires all of those, and fails if it knows of none.
Keeping the old token in the new secret's directory was not built: it is lost if the second run names another directory, and it misses a node that had a token of its own.

**Cost.** One more file, with a line for each rotation. Nodes of version 7 keep none, so there the command needs the old token, and says so.

**Test.** `TestARotationThatIsRunAgainWithTheReplacedFileRetiresTheOldToken` in `cmd/readgate`.

# sync-writes-a-repository

Status: fixed.

**Found by** trying `readgate sync` with real git on a running cluster. No release had it.

**How it showed.** The shards `HEAD`, `objects/x`, `refs/x` and `config` were synced into a subfolder of a checkout. After the next change of branch, sync's own `git diff-tree` ran the command that `config` gave as `core.fsmonitor`. So whoever could write the folder could run a program on the person's machine. Also, a repository that `--separate-git-dir` had put inside the directory was uploaded, and a shard was written into it.

**Cause.** Sync knew a repository only by the name `.git`. Git knows one by what a folder holds.

**Fix.** Sync writes no `HEAD` that git would accept, which also protects the person's own git commands. It tells git which repository to use. It refuses to start if the checkout's repository would be synced, and names the `--exclude` to give.

**What remained.** A bare repository that the person kept in the directory was synced like any folder, with its `config`. That is [fixed too](sync-plants-hooks.md).

**Tests.** `TestShardsCannotMakeARepository`, `TestGitIsAskedOnlyOfTheCheckout` and `TestARepositoryUnderAnotherNameIsRefused` in `internal/cli/mirror`.

# case-only-rename-deletes

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** On a disk that ignores case, an agent's rename from `readme.md` to `README.md` deleted the document on both sides.

**Cause.** Opening the new name gave the old file, so the new name seemed to be in step.

**Fix.** A file or folder counts only if its folder lists just that spelling. The folder is listed only if another case or normal form of the name opens too. A shard whose name is taken is named and left out.

**Siblings.** A person's rename in case, a folder in another case, and Unicode's normal forms. It was tried on FUSE, and on no Mac.

**Test.** `TestARenameInCaseDeletesNothing`, in `internal/cli/mirror`.

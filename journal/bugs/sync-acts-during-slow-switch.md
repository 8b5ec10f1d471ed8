# sync-acts-during-slow-switch

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** When a change of branch took over 30 s, the half-changed tree was sent.

**Cause.** An older lock was ignored, since git also holds one while a commit's message is written.

**Fix.** A fresh lock stops the pass, for 2 s. Under an older one, files that were created since are held back and named, and a deletion is a conflict. An edit within a file still goes through.

**Siblings.** A slow pull or reset, and a git that was killed.

**Test.** `TestNothingIsSentOfASlowChangeOfBranch`, in `internal/cli/mirror`.

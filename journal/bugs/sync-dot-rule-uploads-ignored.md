# sync-dot-rule-uploads-ignored

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** With `.*` in a `.gitignore` above the directory, `.env` was uploaded.

**Cause.** Whether git ignores the directory as a whole was asked with a made-up name in it, which began with a dot.

**Fix.** Git is asked about the directory itself.

**Test.** `TestRulesAboveTheDirectoryHold`, in `internal/cli/mirror`.

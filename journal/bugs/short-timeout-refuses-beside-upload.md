# short-timeout-refuses-beside-upload

Status: fixed.

**Found by** the independent test of the fourth fix to retries, by a model.

**How it showed.** With `--timeout 2s` and no fault, one slow chunked MCP upload made its session's other chunked keyed writes fail as `unavailable`, 8 times of 8.

**Cause.** A regression of the fix to [two-long-posts-share-a-date](two-long-posts-share-a-date.md): the wait of 2 s took all of the request's time.

**Fix.** It takes half of what is left at most. The script then showed 0 of 7.

**Cost.** With a short timeout a retry waits less for its first copy.

**Test.** `TestAStalledUploadLeavesAnotherWriteItsTime` in `internal/server/httpapi`, which failed before.

# diff-starts-from-a-merged-text

Status: fixed.

**Found by** the independent test of merges, by a model.

**How it showed.** After a merge at P, `?from=P` gave a diff from the stored text, though the agent had only the text that it sent.

**Cause.** Any fetch of P by the session made P a version that it held. But the agent that wrote knows its own text by that number.

**Fix.** No diff and no 304 rests on the version that the session's own merge made, or is given while a merged read counts. The whole content is sent.

**Cost.** One whole answer after a merge, where a diff would have done.

**Test.** `TestNoDiffStartsFromTheResultOfTheSessionsOwnMerge` in `internal/server/httpapi`.

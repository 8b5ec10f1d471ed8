# third-text-hides-earlier-put

Status: fixed.

**Found by** the independent test of the fixes to merges, by a model.

**How it showed.** A session fetched twice after a merge, while a teammate claimed a task and gave it back. Its PUT from the text that it had sent was merged, and erased another claim.

**Cause.** A PUT was compared only with the nearest earlier text that differed. That suffices only while changes pile up.

**Fix.** It is compared with each earlier text that the session keeps.

**Test.** `TestAChangeThatIsTakenBackDoesNotHideAnEarlierText` in `internal/node`.

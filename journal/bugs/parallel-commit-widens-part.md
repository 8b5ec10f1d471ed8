# parallel-commit-widens-part

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** A session read the section `## A`, and sent two commits in parallel. The first made the heading `# A`, so that the section took in `## B`.
The second edited text in B, which the session had never been sent, and was accepted. An edit that nearly matched had that text quoted to it.

**Cause.** Rule 12 excused the part's change, and the edit was then confined to the part's new answer. Only rule 5 asked whether that answer was the session's own work.

**Fix.** An excused part permits no edit if it was absent, or has gained a line that the rest of the shard has lost.
Rule 5's stricter test was not used: it would reject the second of two parallel edits that each close one of `lines=open`.

**Test.** `parts-parallel.txt` in `internal/gateway/testdata`.

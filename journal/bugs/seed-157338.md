# seed-157338

Status: fixed.

**Found by** two fresh seeds of the simulation. The other was 157294.

**How it showed.** The checker said that a forked session's commit had been accepted on a stale read of the feed.

**Cause.** The checker was wrong. The parent's later pages had moved that read on before the fork. The checker followed such pages for the parent's own commits, but gave the child the first page.

**Fix.** A fork or a join surely brings a read of the feed only as far as its source's pages may have moved it by then. Both histories then pass unchanged.

**Test.** `TestAForkCopiesAReadOfTheFeedAsFarAsItHasMoved`.

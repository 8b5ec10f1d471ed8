# offer-mark-is-stored

Status: fixed.

**Found by** the independent test of merges on three nodes, by a model.

**How it showed.** An agent fetched a dealt list in which another's entry was marked, and its accepted write stored that mark. The entry was then never open again.
That happened if it wrote JSON with other spacing, wrapped its text in a code fence, indented the items, or sent the array back in a merge patch.
An agent that padded a table afresh, or renamed the heading above a marked entry, got 422 and was told to leave the marks as they were, which it had.

**Cause.** A mark was sought byte for byte, and only in the entries of a PUT. Its tag depends on the headings above its entry.

**Fix.** A mark is found however it is spaced. It fits an entry that has the text of the open one with its tag. One that has such a tag and cannot be taken out,
since it is in the frame or the write is no PUT, is refused. The refusal says what to write in its place.

**Siblings.** An edit's old passage cannot match a mark. A marked text that is written to a shard which is not dealt keeps its marks.
Marks were also stored if the operator changed `--deal` between a GET and its PUT. The rules now keep the former declarations, and such a write is refused: see `TestNoMarkIsStoredAfterDealingHasChanged` in `internal/node`.

**Tests.** `TestAMarkIsTakenOutOrRefusedInAnyLayout` in `internal/gateway/merge`, and `TestAPatchDoesNotStoreTheMarkOfAnOffer` in `internal/server/httpapi`.

# posted-item-replaces-collection

Status: fixed.

**Found by** a check of the manual's warnings against the real programs, by a model.

**How it showed.** Under `--mount /api` an agent fetched a list of two tasks and POSTed a third, as it did to its old service. It got 200, and the list was that one task.

**Cause.** A POST at a mount was refused only over the session's own write. After a GET it passed for a whole document.

**Fix.** It is refused over any shard that exists, unless it names a version in `If-Match`, asks to be taken for a PUT, or its mount is in `--post-replaces`. `If-Match: *` no longer counts, nor does a list with a star in it, such as `*, *`, which the independent test of this fix found. The test for the session's own write is gone.
We did not compare the shapes of the old and the new content, since a line of a log and a page of text have none.

**Cost.** Agents that POST whole documents need the flag, and with it nothing guards against a POST of an item.

**Test.** `TestAPostAtAMountReplacesNoCollection` and `TestASecondPostToACollectionDoesNotReplaceTheFirst` in `internal/server/httpapi`.

# other-request-stored-as-document

Status: fixed.

**Found by** a trial of real clients, by a model.

**How it showed.** A method override, a form, a second POST to a collection and an S3 copy each got 200, and replaced or emptied a shard.

**Cause.** A write was its method, path and body. All else was ignored.

**Fix.** One table has what changes the meaning of a write, and each row is obeyed or refused. [The entry](../meaning.md) has the audit.

**Cost.** At a mount, `curl -d a=1` needs a `Content-Type`, and an agent that POSTs a shard twice must fetch it in between.

**Tests.** `TestAWriteThatAsksForSomethingElseIsRefusedWithTheCause` and `TestASecondPostToACollectionDoesNotReplaceTheFirst` in `internal/server/httpapi`.

# guessed-merge-patch-erases-array

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** A PATCH of `{"id": 2, "done": true}` as `application/json` replaced a list of tasks with that object. So did one operation of a JSON Patch without its brackets.

**Cause.** An object was taken for a merge patch, which replaces whatever is no object. The client had never named that kind.

**Fix.** A guessed merge patch gets 422 `ambiguous_write` if the document is no object, if it would put an object in place of a list that has items, or if it is an operation of a JSON Patch and the document has no member `op`. That also holds for a commit's `"patch"`.

**Cost.** To turn a list into an object, a client must name the kind or send a JSON Patch.

**Test.** `TestAGuessedMergePatchReplacesNoDocumentOrList` in `internal/server/httpapi`.

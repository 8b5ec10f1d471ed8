# boto3-hangs-after-empty-object

Status: fixed.

**Found by** writing 2,500 objects with boto3 1.26.27, by a model.

**How it showed.** The put that followed one of an empty object hung.

**Cause.** boto3 sends `Expect: 100-continue` with no body. If a final answer comes in place of the 100, as HTTP allows, it misreads the answer to the next such request on that connection.

**Fix.** The node closes the connection after such a request.

**Cost.** A new connection for each empty object.

**Test.** `TestRealS3Clients/Python` in `internal/server/httpapi`, which hangs without the fix.

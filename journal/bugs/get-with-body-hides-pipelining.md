# get-with-body-hides-pipelining

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A GET with the body `{}` hid the PUT that was pipelined behind it, 5 times of 5.

**Cause.** The unread body was pending, so the node did not look into the socket.

**Fix.** A read's body is skipped before its answer, and the look follows that. The script now gets 409, 5 times of 5.

**Siblings.** Other requests skip a body after their answer, and look again then.

**Cost.** A read is answered only once its body has come.

**Test.** `TestBodyOfAFetchHidesNoPipelinedCommit` in `internal/server/httpapi`.

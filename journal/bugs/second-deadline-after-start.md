# second-deadline-after-start

Status: fixed.

**Found by** an independent check of a record of clients' requests under faults, by a model.

**How it showed.** A node was restarted while cut off, and was sent a PUT. The link came back after 3 s, and the commit then had to wait again. It got its 503 after 7.1 s, where 4 s are promised.

**Cause.** A node that has just started makes a request wait until it knows how the cluster names sessions. The deadline starts again after an upload, less the time that the node had taken. That counted the waits for admission and for the table of tokens, but not this one.

**Fix.** The request keeps one sum of its waits for the cluster, and every new deadline deducts it.

**Siblings.** The deadline also starts again in the middle of a large upload, and there the wait for the table of tokens was not deducted either. `GET /v1/session?wait` left out the wait for the naming. Both now use the same sum.

**Cost.** None.

**Test.** `TestTheWaitForTheNamingCountsAgainstTheDeadline` in `internal/server/httpapi`.

# nginx-keeps-using-lost-node

Status: open.

**Found by** the independent test of clients, by a model.

**How it shows.** With a follower paused or cut off, a third of all requests through the shipped file fail, for as long as the fault lasts.

**Cause.** nginx checks a node only by its requests. A 503 is no failure to it, and a client gives up on a paused node before nginx's 310 s.

**Left to try.** Count `http_503` as a failure without repeating the request, and give the long timeout only to requests that may wait. The file does not know the cluster's `--patience`.

**Test.** `TestNginxLeavesOutANodeThatCannotServe` in `internal/verify/faulttest` marks it.

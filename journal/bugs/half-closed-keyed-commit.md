# half-closed-keyed-commit

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** A keyed PUT whose client had closed its sending side got 200, 20 times of 20. The docs say 503.

**Cause.** Only a commit's second round looked at the client.

**Fix.** Every commit and reset looks once it has its view, unless its key has an outcome. The script now shows 0 of 20.

**Siblings.** A poll from before a connection was accepted could be trusted to say that it was open. It no longer is.

**Cost.** A keyed commit polls its sockets, if no other request has within 100 µs.

**Test.** `TestKeyedCommitWhoseClientHasClosedItsSideIsNotBegun` in `internal/server/httpapi`.

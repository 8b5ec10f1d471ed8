# small-spec-mismatches

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** By MCP, a member that was doubled in the arguments let others be doubled, a parameter of the wrong type got -32700 with no `id`, and a notification of an unknown version got 202. By S3, a level showed the subfolder that holds its `StartAfter`, and a range past 2^63 got 416.

**Cause.** The second parse allowed duplicates everywhere, and took every error for one of syntax. Versions were checked only for requests. The two in S3 were oversights.

**Fix.** The post is parsed once more with its arguments blanked. A wrong type under `params` gets -32602. A notification gets 400, but for a cancellation, which is safer served. The subfolder is skipped, and a vast number clamped.

**Cost.** None on the path of a sound request.

**Test.** `TestMCPKeepsToItsSpecificationAtTheEdges` and `TestS3KeepsToItsReferenceAtTheEdges` in `internal/server/httpapi`.

# mount-hides-search-and-feed

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** On a host that was mounted whole, `/v1/search` and `/v1/changes` were absent shards. Two agents took the 404 for no match, and claimed one task.

**Cause.** The routes were listed twice, for dispatch and for mounts. [The same slip](mount-hides-parts.md) had been mended once by adding an entry.

**Fix.** `routetable.go` has one table, which both read. A route keeps its path on every host unless it says that it yields.

**Cost.** A mount at or beneath those two paths is refused at the start.

**Test.** `TestNoMountHidesAnAgentsRoute`, which tries every path of the OpenAPI document, in `internal/server/httpapi`.

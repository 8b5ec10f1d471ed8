# waiting-node-503-cacheable

Status: fixed.

**Found by** the independent test of upgrades, by a model.

**How it showed.** A node that waited for its peers in an upgrade answered 503 without `Cache-Control`.

**Cause.** It serves from a small server of its own, which did not set the header.

**Fix.** That server sets it on every answer.

**Cost.** None.

**Test.** `TestANodeThatWaitsForItsPeersForbidsCaching` in `cmd/readgate`.

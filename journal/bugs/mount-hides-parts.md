# mount-hides-parts

Status: fixed.

**Found by** a model, while it checked that a mount cannot hide a fork.

**How it showed.** With `--mount /`, `GET /v1/parts/plan?outline` got 404 for a shard named `v1/parts/plan`. So did a rejection's `link` to a stale part.

**Cause.** The route was never added to the list of paths that keep their meaning on every host.

**Fix.** It is in the list.

**Test.** `TestAMountHidesNeitherHandoffsNorParts`.

# mount-hides-sync

Status: fixed. It was never released.

**Found by** `TestNoMountHidesAnAgentsRoute`, as soon as the routes of `readgate sync` were in the OpenAPI document, from which it takes its paths.

**How it showed.** With a mount at `/v1`, a request for `/v1/sync/changes` was taken for a shard of that mount.

**Cause.** The table of the node's own paths, which mounts yield to, lacked `/v1/sync`.

**Fix.** It has it now.

**Tests.** That one, in `internal/server/httpapi`.

# interrupted-fallocate-stops-node

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** One `fallocate` failed with `EINTR`, which strace had injected, and the node exited.

**Cause.** Reserving room only makes syncs cheaper, but all its errors except three stopped the node.

**Fix.** Only `EIO` does. The write that follows reports any other real trouble. The log and the bundles use the same code.

**Test.** `TestAReservationThatIsRefusedStopsNothing` in `internal/storage/blob`.

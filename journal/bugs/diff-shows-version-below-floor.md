# diff-shows-version-below-floor

Status: fixed.

**Found by** a review of the quarantine after a loss, by a model.

**How it showed.** After a vouch that may lose entries, a shard shows the floor as its version. A diff from that version named the older, stored one in its first line.

**Cause.** `Gateway.Peek` translated the floor on the way in, and not on the way out.

**Fix.** It gives the version the number by which it was asked for. An operator's `history` still lists stored versions, since those are what `revert` takes.

**Test.** The check of `Peek` in `internal/node/loss_test.go`.

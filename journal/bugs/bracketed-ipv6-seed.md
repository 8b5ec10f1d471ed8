# bracketed-ipv6-seed

Status: fixed.

**Found by** the independent test of reported faults, by a model.

**How it showed.** `--seeds '[::1]'` was stored as `[[::1]]:7500`, and `--address '[::1]'` was refused.

**Cause.** A host with no port went to `net.JoinHostPort` with its brackets, and seeds were not checked at all.

**Fix.** One function completes and checks both flags.

**Siblings.** An empty seed, a URL, a port that is no number and a space after a comma were stored too. The space is dropped, and the rest are refused.

**Cost.** A node whose `node.toml` holds such a seed does not start until it is corrected.

**Tests.** `TestSeedsAreCheckedAsAnAddressIs` in `cmd/readgate`.

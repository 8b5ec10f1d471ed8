# valid-takes-glob-for-prefix

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** `--valid '*.json'` was taken, and guarded nothing.

**Cause.** Only a `*` at the end of a prefix was refused.

**Fix.** Flags and the settings' route refuse a `*` that does not stand alone, for `--parts` too. A setting that is stored or backed up still loads.

**Cost.** A name that has a `*` can be covered only by a shorter prefix. A `node.toml` with such a pattern stops its node; the changelog has the step.

**Test.** `TestAGlobIsNoNewPrefix` in `internal/core/cluster`.

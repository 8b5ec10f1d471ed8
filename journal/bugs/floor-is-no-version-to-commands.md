# floor-is-no-version-to-commands

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A restored cluster shows its floor as the version of a shard that it has never had. `put --if-version` refused that version, and said that the shard was at 0.
The `diff` that `why` suggested for such a read failed with `version_gone`.

**Cause.** The floor replaced 0 in what the gateway answered, and nothing took it back in what it was sent.

**Fix.** A condition matches the version that is shown as well as the stored one, and its refusal names the one that is shown. A shard's history gives the floor, which `diff` takes as the shard's absence.

**Siblings.** `revert` to the floor now says what it says of 0. By reading, an agent's diff from the floor was right already, and its `If-Match` never matches an absent shard.

**Cost.** None.

**Test.** `TestCommandsTakeTheVersionThatARestoredClusterShowsForAnAbsentShard` in `cmd/readgate`.

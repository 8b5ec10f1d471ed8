# repeated-yaml-collection-key

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** `--valid` passed a mapping that had the key `[a, b]` twice.

**Cause.** Only scalar keys were compared.

**Fix.** Each key and each part of one gets a number that equal values share. A node is visited once, so aliases are still not expanded.

**Cost.** A look-up for each key. Two keys that contain themselves are equal only if they are one node.

**Test.** `TestYAMLKeysThatAreCollections` in `internal/gateway/syntax`.

# damaged-values-panic-a-rewrite

Status: fixed.

**Found by** the simulation, in about one seed of a thousand.

**How it showed.** A node panicked with "Release called on a BufferPool with in-use buffers", soon after one of its files had been corrupted.

**Cause.** We had known that Pebble panics at a damaged block while it rewrites a file of values, and checked each block as it was read. But Pebble panics at any failed read there, ours too, since it still holds the file's index.

**Fix.** The whole file is read before the rewrite begins. An error that first appears between the two readings still ends the process, and the next start finds it in time.

**Test.** `TestARewriteOfValuesEndsOrNamesTheDamage`, in `internal/storage/pebbledb`.

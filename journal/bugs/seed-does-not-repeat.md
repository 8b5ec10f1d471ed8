# seed-does-not-repeat

Status: fixed.

**Found by** CI at `a5415008`: `TestSeedsPassAndRepeatExactly` gave two logs for seed 3. One of six further runs differed too.

**How it showed.** Twelve commits got their 503 at one instant, in another order. All that followed differed.

**Cause.** They shared a deadline. Go keeps a context's children in a map by their addresses, so the order of their cancellation goes by the heap, which a seed does not fix exactly.
A map of at most eight has no hashes, and so hid this. It was the simulation's fault, and no bug of the product.

**Fix.** The simulation's edits of Go's own packages cancel children oldest first. Seeds 1 to 4 then gave one log each, in four runs.

**What is left.** A few of the product's maps have pointers as keys too. None has shown this.

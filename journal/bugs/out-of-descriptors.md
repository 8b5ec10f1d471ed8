# out-of-descriptors

Status: fixed.

**Found by** the independent test of nodes under strain, by a model.

**How it showed.** With `ulimit -n 4096`, some 4,000 idle connections to each node made the nodes exit with "too many open files" at the next segment that they opened.

**Cause.** A node accepted connections until the kernel refused, since it compared their number only with `--max-connections`. A file that cannot be opened is fatal.

**Fix.** The kernel hands out the lowest free descriptor, so a connection's number says how many are in use. The highest quarter of the numbers, or 16,384 at most, is never left with an agent's
connection, and the upper half of those never with a connection to the peers' port. Just below that, agents get 429. A node warns at its start if its limit is under `--max-connections`.

**Not done.** Lowering `--max-connections` to the limit less a fixed reserve would not hold: a node keeps a descriptor for each 32 MiB of bodies, so no fixed number is enough.

**Siblings.** Connections to the peers' port could take every descriptor too, for the 2 s that a greeting may last. The test opens those as well.

**Cost.** A node with a low limit serves about 30% fewer connections than it has descriptors. Files that grow by more than the reserve while every other descriptor stays in use would still run out.

**Test.** `TestIdleConnectionsLeaveDescriptorsForFiles` in `cmd/readgate`, on a real process with a limit of 256.

# shared-access-key-searches-all-tokens

Status: fixed.

**Found by** the independent test of clients and tokens, by a model.

**How it showed.** 5,000 agents had a token each, and the one access key that names no session. Their median read by S3 took 2 s, against 4 ms with a key each.

**Cause.** A node remembered a signer only by its access key. So nearly every request searched all tokens, behind one lock.

**Fix.** A connection remembers its last signer, and tries that first.

**What is left.** Such an agent's first request on each connection still searches.

**Test.** `TestAConnectionsSignerNeedsNoSearchThoughOthersShareItsAccessKey` in `internal/server/access`, which needs the new argument. The finder's script shows the speed.

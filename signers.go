package readgate

// TokensShard is the system's document that has the table of tokens.
var TokensShard = SystemShard("tokens")

// SignersShard is the system's document from which S3 signatures are checked. Whoever can check such a signature
// can also make one. So this shard never leaves the cluster: no backup, export or answer may have it.
var SignersShard = SystemShard("signers")

// StaysInCluster reports whether a shard is one that no backup has. A restored cluster has had no purge, and so has nothing to wipe.
func StaysInCluster(shard string) bool { return shard == SignersShard || shard == PurgesShard }

package readgate

// SignersShard is the system's document from which S3 signatures are checked. Whoever can check such a signature
// can also make one. So this shard never leaves the cluster: no backup, export or answer may have it.
var SignersShard = SystemShard("signers")

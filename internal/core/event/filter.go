package event

import "readgate"

// A ShardFilter is a Bloom filter of shards in one word. It may have a shard that was never
// added: one in 1,000 once it holds a shard, one in 14 at ten, and nearly all at a hundred.
type ShardFilter uint64

// FilterOf returns the filter of one shard. Filters are joined with |.
func FilterOf(shard readgate.ID) ShardFilter { return 1<<(shard[14]%64) | 1<<(shard[15]%64) }

// MayHave reports whether the shard may have been added.
func (f ShardFilter) MayHave(shard readgate.ID) bool { return FilterOf(shard)&^f == 0 }

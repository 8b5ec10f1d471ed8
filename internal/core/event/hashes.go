package event

import (
	"cmp"
	"encoding/binary"
	"sort"

	"readgate"
)

// A ShardHash is the first 32 bits of a shard's ID. Shards that share one are taken to be written together, which costs only a closer look.
type ShardHash uint32

// HashOfShard returns an ID's.
func HashOfShard(id readgate.ID) ShardHash { return HashOfHead(binary.BigEndian.Uint64(id[:])) }

// HashOfHead returns that of an ID which begins with some 64 bits.
func HashOfHead(head uint64) ShardHash { return ShardHash(head >> 32) }

// ShardHashes is a sorted list that is used as it lies in a message. It may have a hash several times.
type ShardHashes []byte

// ShardHashBytes is the size of each.
const ShardHashBytes = 4

// Append adds a hash that is no less than the last.
func (l ShardHashes) Append(h ShardHash) ShardHashes {
	return binary.LittleEndian.AppendUint32(l, uint32(h))
}

// Len returns the number of hashes.
func (l ShardHashes) Len() int { return len(l) / ShardHashBytes }

// At returns one by its index.
func (l ShardHashes) At(i int) ShardHash {
	return ShardHash(binary.LittleEndian.Uint32(l[i*ShardHashBytes:]))
}

// Find returns the first index of a hash, and whether the list has it.
//
// Hashes are spread evenly, so three guesses come within a step or two. A binary search of 9,000 took three times as long.
func (l ShardHashes) Find(h ShardHash) (i int, found bool) {
	n := l.Len()
	if n == 0 {
		return 0, false
	}
	i = int(int64(h) * int64(n) >> 32)
	for range 2 {
		i = max(0, min(n-1, i+int((int64(h)-int64(l.At(i)))*int64(n)>>32)))
	}
	const maxSteps = 16
	for range maxSteps {
		if i < n && l.At(i) < h {
			i++
		} else if i > 0 && l.At(i-1) >= h {
			i--
		} else {
			return i, i < n && l.At(i) == h
		}
	}
	return sort.Find(n, func(i int) int { return cmp.Compare(h, l.At(i)) })
}

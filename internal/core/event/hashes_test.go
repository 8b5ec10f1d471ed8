package event

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestFindAgreesWithABinarySearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hash := rapid.Map(rapid.Uint32(), func(h uint32) ShardHash { return ShardHash(h) })
		hashes := slices.Sorted(slices.Values(rapid.SliceOfN(hash, 0, 100).Draw(t, "hashes")))
		var list ShardHashes
		for _, h := range hashes {
			list = list.Append(h)
		}
		for _, h := range append(rapid.SliceOf(hash).Draw(t, "others"), hashes...) {
			want, has := slices.BinarySearch(hashes, h)
			if got, found := list.Find(h); got != want || found != has {
				t.Fatal(h, got, found)
			}
		}
	})
}

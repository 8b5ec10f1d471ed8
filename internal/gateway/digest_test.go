package gateway

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

func putOn(s seed, content string) *witness {
	g := &Gateway{Config: Config{Directory: cluster.NewDirectory(time.Now)}, arrivals: arrival.NewTable(time.Now()), seed: s}
	return &g.newCommit(&CommitRequest{Key: "k", Writes: []readgate.Write{{Shard: "a", Content: []byte(content)}}}).witness
}

func TestStoredDigestsOfEveryFormatMatchOnlyTheirRequest(t *testing.T) {
	digest := func(hash func([]byte) [16]byte) [16]byte {
		content := hash([]byte("x"))
		return hash(append(append([]byte{1, 'a', 0, 0}, content[:]...), 0, 0, 0))
	}
	stored := map[event.Hash][16]byte{
		event.XXH3:    digest(func(data []byte) [16]byte { return xxh3.Hash128(data).Bytes() }),
		event.SHA256:  digest(func(data []byte) [16]byte { return [16]byte(new(sha256.Sum256(data))[:]) }),
		event.Highway: putOn(seed{1}, "x").digest,
	}
	if got := fmt.Sprintf("%x", stored[event.Highway]); got != "0100000000000000eb9214dd06337c65" {
		t.Errorf("the stored digest has changed to %s", got)
	}
	for made, sum := range stored {
		for claimed := range stored {
			held := &event.Outcome{Digest: sum, Hash: claimed}
			if putOn(newSeed(), "x").matches(held) != (made == claimed) || putOn(newSeed(), "y").matches(held) || putOn(seed{1}, "y").matches(held) {
				t.Errorf("a digest by hash %d, marked as by %d, matches the wrong requests", made, claimed)
			}
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	c := putOn(newSeed(), string(make([]byte, 15_000)))
	for _, kind := range []event.Hash{event.SHA256, event.Highway} {
		b.Run(fmt.Sprint(kind), func(b *testing.B) {
			for b.Loop() {
				c.digestBy(hasher{kind, c.g.seed})
			}
		})
	}
}

package gateway

import (
	"crypto/sha256"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

func TestKeysDigestIsSHA256AndFormat4sStillMatches(t *testing.T) {
	writes := []readgate.Write{{Shard: "a", Content: []byte("x")}}
	content := sha256.Sum256([]byte("x"))
	want := sha256.Sum256(append(append([]byte{1, 'a', 0, 0}, content[:16]...), 0, 0, 0))
	c := (&Gateway{Config: Config{Directory: cluster.NewDirectory(time.Now)}, arrivals: arrival.NewTable(time.Now())}).newCommit(CommitRequest{Key: "k", Writes: writes}, nil)
	if c.digest != [16]byte(want[:]) {
		t.Errorf("the digest is %x, want %x", c.digest, want[:16])
	}
	weak := digest(writes, nil, format4Hash)
	if !c.matches(&event.Outcome{Digest: weak}) || c.matches(&event.Outcome{Digest: weak, Strong: true}) {
		t.Error("XXH3 must match an outcome of format 4, and no other")
	}
}

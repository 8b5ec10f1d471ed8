package sequencer

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// putIn orders a commit that writes a shard, and claims that some folders are unwritten since a position.
func putIn(t testing.TB, s *Sequencer, shard string, insists bool, since readgate.Position, folders ...string) string {
	id := readgate.ShardID(shard)
	c := &Commit{Fenced: true, Key: Check{id, s.Position()}, Checks: []Check{{id, s.Position()}}, Insists: insists}
	for i, folder := range folders {
		if i == 0 {
			c.Folders = &Folders{Quick: true}
		}
		c.Folders.Add(Folder{Prefix: folder, Since: since})
	}
	switch r := orderOne(t, s, &Op{Commit: c, Events: []event.Event{event.New(event.KindRevision, id, &event.Revision{Shard: shard})}}); {
	case r.Status == Placed:
		return "placed"
	case r.Written != nil:
		return fmt.Sprint(r.Written.Shards)
	}
	return "waits"
}

func want(t *testing.T, got, wanted string) {
	t.Helper()
	if got != wanted {
		t.Fatalf("got %s, want %s", got, wanted)
	}
}

func TestAClaimOnFoldersIsAnsweredWithTheirWrites(t *testing.T) {
	s := openSequencer(2)
	for _, shard := range []string{"a/1", "a/b/2", "ab", readgate.SystemShard("tokens"), "a/b/2"} {
		putIn(t, s, shard, false, 0)
	}
	want(t, putIn(t, s, "x", false, 0, "a/"), "[a/1 a/b/2]")
	want(t, putIn(t, s, "x", false, 1, ""), "[a/b/2 ab]")
	want(t, putIn(t, s, "x", false, 0, "a/1/", "a/2/", "a/3/", "a/4/", "a/5/", "a/6/", "a/7/", "a/8/", "a/9/"), "[a/1 a/b/2]")
	want(t, putIn(t, s, "x", false, 0, "a/1/", "c/"), "placed")
	for n := range 3 * writesPerBlock {
		writeShard(t, s, n)
	}
	want(t, putIn(t, s, "x", false, 0, "c/"), "[]")
}

func TestAClaimOnTooManyWritesIsAnsweredWithNoneOfThem(t *testing.T) {
	s := openSequencer(maxNamesToTest)
	for n := range maxWritten + 2 {
		putIn(t, s, fmt.Sprint("a/", n), false, 0)
	}
	want(t, putIn(t, s, "x", false, s.Position()-1, "a/"), fmt.Sprintf("[a/%d]", maxWritten+1))
	want(t, putIn(t, s, "x", false, 0, "a/"), "[]")
}

func TestAWriterWaitsForOneSearcherAtATime(t *testing.T) {
	s := openSequencer(1 << 10)
	putIn(t, s, "d/first", false, 0)
	want(t, putIn(t, s, "d/ann", true, 0, "d/"), "[d/first]")
	want(t, putIn(t, s, "d/bob", true, 0, "d/"), "[d/first]")
	want(t, putIn(t, s, "d/plain", true, 0), "waits")
	want(t, putIn(t, s, "elsewhere", false, 0), "placed")
	want(t, putIn(t, s, "d/ann", true, 1, "d/"), "placed")
	want(t, putIn(t, s, "d/bob", true, 1, "d/"), "[d/ann]")
	want(t, putIn(t, s, "d/plain", true, 0), "placed")
	want(t, putIn(t, s, "d/later", false, 0), "waits")
	s.Open(event.Header{Stamp: cluster.Stamp{Time: ticketLease + time.Millisecond}}, threeNodes()) // bob's gateway has died
	want(t, putIn(t, s, "d/later", false, 0), "placed")
}

// BenchmarkFolders times the longest search for writes in a folder that has none.
func BenchmarkFolders(b *testing.B) {
	s := openSequencer(1 << 20)
	for n := range maxNamesToTest {
		writeShard(b, s, n)
	}
	claim := new(Folders)
	claim.Add(Folder{Prefix: "d/"})
	for b.Loop() {
		if s.writtenIn(claim) != nil {
			b.Fatal("the claim was refused")
		}
	}
}

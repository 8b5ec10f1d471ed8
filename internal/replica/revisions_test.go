package replica

import (
	"context"
	"maps"
	"math"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/blob"
)

var hot = readgate.ShardID("hot")

// rewrite gives the hot shard so many more versions, in the database. The blob of each has its position as its nonce.
func (s *script) rewrite(times int) {
	for range times {
		id := blob.ID{Shard: hot, Nonce: uint64(s.header.Position + 1)}
		s.next(event.KindRevision, hot, &event.Revision{Shard: "hot", Form: event.Staged, Blob: id, Bytes: 2000})
	}
	s.checkpoint(s.replica())
	s.flush()
	s.must(s.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false)) // so that none runs by itself, and is counted
}

// blocksRead measures work without a clock.
func (s *script) blocksRead(work func()) int64 {
	read := func() int64 { m := s.db.Metrics().BlockCache; return m.Hits + m.Misses }
	before := read()
	work()
	return read() - before
}

func TestAQuestionAboutAShardCostsNoMoreForALongerHistory(t *testing.T) {
	s := newScript(t)
	questions := map[string]func(){
		"its latest versions": func() {
			h, err := (&historyQuery{shard: hot, limit: math.MaxInt}).answer(s.replica())
			s.must(err)
			for i, change := range *h {
				if len(*h) != maxHistory || change.Version != s.header.Position-readgate.Position(i) {
					t.Fatalf("change %d of %d has version %d", i, len(*h), change.Version)
				}
			}
		},
		"its last ten": func() {
			h, err := (&historyQuery{shard: hot, limit: 10}).answer(s.replica())
			if s.must(err); len(*h) != 10 || (*h)[0].Version != s.header.Position {
				t.Fatalf("it got %d changes", len(*h))
			}
		},
		"a snapshot": func() {
			at := s.header.Position / 2
			page, err := (&snapshotQuery{pageQuery{target: target{atLeast: at}}}).answer(s.replica())
			if s.must(err); len(page.Entries) != 1 || page.Entries[0].Version != at || page.More {
				t.Fatalf("the page at %d is %+v", at, page)
			}
		},
	}
	s.rewrite(maxHistory)
	short := map[string]int64{}
	for name, ask := range questions {
		short[name] = s.blocksRead(ask)
	}
	s.rewrite(7 * maxHistory)
	for name, ask := range questions {
		if long := s.blocksRead(ask); long > 3*short[name]+50 {
			t.Errorf("%s read %d blocks, and %d with an eighth of the history", name, long, short[name])
		}
	}
}

func TestManyBlobsOfAShardAreLookedForInOnePass(t *testing.T) {
	const versions = 6000
	s := newScript(t)
	r := s.replica()
	s.rewrite(versions)
	listed := func() map[blob.ID]missingBlob {
		all := maps.Clone(r.missing[oldBlobs].listed)
		maps.Copy(all, r.missing[currentBlobs].listed)
		return all
	}
	lose := func() {
		s.must(r.with(func() { clear(r.missing[currentBlobs].listed); clear(r.missing[oldBlobs].listed) }))
		for nonce := range uint64(versions + 1) { // no version has the first
			s.lost(blob.ID{Shard: hot, Nonce: nonce})
		}
		ctx, stop := context.WithCancel(t.Context())
		var counting sync.WaitGroup
		counting.Go(func() { s.countLosses(ctx) })
		for missing := 0; missing < versions; time.Sleep(time.Millisecond) {
			s.must(r.with(func() { missing = len(listed()) }))
		}
		stop()
		counting.Wait()
	}
	if blocks := s.blocksRead(lose); blocks > 6*versions { // each blob also takes one lookup
		t.Errorf("%d blobs took %d blocks", versions, blocks)
	}
	for id, b := range listed() {
		if version := readgate.Position(id.Nonce); b.version != version || b.ended != (version+1)%(versions+1) || b.bytes < 2000 {
			t.Fatalf("the blob of version %d is missed as %+v", version, b)
		}
	}
	if len(listed()) != versions {
		t.Errorf("it misses %d blobs", len(listed()))
	}
}

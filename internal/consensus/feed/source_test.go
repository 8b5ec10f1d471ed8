package feed

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/watermark"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

func TestAMemberServesFewRequestsFromFarBehindAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last = 2 * farBehind
		log, err := raftlog.Open(pebbledb.Env{FS: vfs.NewMem(), Dir: "/log", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		var entries []*pb.Entry
		for index := uint64(2); index <= last; index++ {
			entries = append(entries, &pb.Entry{Index: new(index), Term: new(uint64(1))})
		}
		log.Append(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}, nil, nil, func() {})
		log.Append(nil, entries, nil, func() {})
		synctest.Wait()
		p := &Source{
			Config:     Config{Log: log, Directory: cluster.NewDirectory(time.Now), Committed: new(watermark.Mark), Voting: func() bool { return true }},
			catchingUp: make(chan struct{}, maxCatchingUp),
		}
		p.Committed.Raise(last)
		ask := func(after uint64, want error) {
			t.Helper()
			if _, got := p.serveFeed(t.Context(), &Request{After: after}); !errors.Is(got, want) {
				t.Errorf("a request for what follows %d got %v, want %v", after, got, want)
			}
		}
		for range maxCatchingUp + 1 { // each gives its place back
			ask(1, nil)
		}
		for range maxCatchingUp {
			p.catchingUp <- struct{}{}
		}
		ask(1, errBusy)
		ask(last-1, nil)
		time.AfterFunc(time.Millisecond, func() { <-p.catchingUp })
		ask(1, nil)
		if err = log.Close(); err != nil {
			t.Error(err)
		}
	})
}

package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/quota"
	"readgate/internal/gateway/trashcan"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/trash"
	"readgate/internal/verify/knownbug"
)

// force makes an operator's commit.
func (s *stage) force(via int, writes ...readgate.Write) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 25*time.Second)
	defer cancel()
	_, err := s.Nodes[via].Gateway().Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("rm"), Scope: readgate.ScopeCommit, Forced: true, Writes: writes})
	return err
}

func removal(shard string, kept readgate.Trash) readgate.Write {
	return readgate.Write{Shard: shard, Kind: readgate.Delete, Trash: kept}
}

// trash returns the entries' IDs, and each as shard=content in order.
func (s *stage) trash(via int) (ids []trash.ID, shown string) {
	can, entries := trashcan.Can{Gateway: s.Nodes[via].Gateway()}, []string(nil)
	s.must(can.Each(s.t.Context(), func(string) bool { return true }, func(e trashcan.Entry) error {
		ids = append(ids, e.ID)
		return nil
	}))
	for _, id := range ids {
		doc, err := can.Get(s.t.Context(), id)
		s.must(err)
		entries = append(entries, id.Shard+"="+string(doc.Content))
	}
	slices.Sort(entries)
	return ids, strings.Join(entries, " ")
}

func (s *stage) wantTrash(via int, want string) {
	s.t.Helper()
	if _, got := s.trash(via); got != want {
		s.t.Fatalf("the trash has %.200q, want %.200q", got, want)
	}
}

func TestTheTrashExpiresButForWhatARevertReplaced(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.set(cluster.TrashRetention, "100s")
		s.Run("ann put a 1 => accepted v1 \n ann put b 2 => accepted v2 \n ann put c 3 => accepted v3")
		s.must(s.force(0, removal("a", readgate.TrashUntilExpired), readgate.Write{Shard: "b", Content: []byte("older"), Trash: readgate.TrashUntilPurged}))
		time.Sleep(50 * time.Second)
		s.must(s.force(0, removal("c", readgate.TrashUntilExpired)))
		leader, other, _ := s.roles()
		s.Crash(leader)
		time.Sleep(45 * time.Second)
		s.wantTrash(other, "a=1 b=2 c=3")
		time.Sleep(20 * time.Second)
		s.wantTrash(other, "b=2 c=3")
		time.Sleep(50 * time.Second)
		s.wantTrash(other, "b=2")
	})
}

// Each rm that is accepted has replaced one version, whichever write came just before it.
func TestTheTrashHasJustWhatEachDeleteReplaced(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		var racing sync.WaitGroup
		for via := range 3 {
			racing.Go(func() {
				for i := range 20 {
					s.must(s.force(via, readgate.Write{Shard: "hot", Content: fmt.Append(nil, via, "-", i)}))
					s.must(s.force(via, removal("hot", readgate.TrashUntilExpired)))
				}
			})
		}
		racing.Wait()
		g := s.Nodes[0].Gateway()
		history, err := g.History(s.t.Context(), "hot")
		s.must(err)
		var want []string
		for i, c := range history[1:] {
			if history[i].Deleted && !c.Deleted {
				doc, err := g.Peek(s.t.Context(), "hot", c.Version)
				s.must(err)
				want = append(want, "hot="+string(doc.Content))
			}
		}
		if slices.Sort(want); len(want) < 20 {
			s.t.Fatalf("only %d deletes removed anything", len(want))
		}
		s.wantTrash(1, strings.Join(want, " "))
	})
}

// withRoom is a disk with so many bytes free.
type withRoom struct {
	vfs.FS
	bytes *atomic.Uint64
}

func (d withRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: d.bytes.Load()}, nil
}

func TestTheTrashLeavesRoomForWritesAndIsPurgedOnFullDisks(t *testing.T) {
	var free atomic.Uint64
	free.Store(1 << 39)
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, &free} }}, func(s *stage) {
		s.Run("ann put a 1 => accepted v1 \n ann put b 2 => accepted v2")
		s.must(s.force(0, removal("a", readgate.TrashUntilPurged)))
		free.Store(900 << 20)
		time.Sleep(10 * time.Second)
		if err := s.force(0, removal("b", readgate.TrashUntilExpired)); err == nil || !strings.Contains(err.Error(), "trash purge") {
			s.t.Fatalf("a delete with no room for its entry gave %v", err)
		}
		s.Run("bob get b => v2 2 \n bob put large LONG => accepted v3")

		free.Store(1 << 20)
		time.Sleep(10 * time.Second)
		ids, _ := s.trash(1)
		s.wantTrash(1, "a=1")
		s.must(s.force(1, trashcan.Purges(ids)...))
		s.must(s.force(1, removal("b", readgate.NoTrash)))
		s.wantTrash(2, "")
	})
}

func TestASessionThatFillsTheTrashLeavesRoomForOthersDeletes(t *testing.T) {
	var free atomic.Uint64
	free.Store(1<<30 + 36<<20)
	play(t, nodetest.Options{Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, &free} }}, func(s *stage) {
		content := make([]byte, 2<<20)
		commit := func(session string, w readgate.Write) error {
			outcome, err := s.Nodes[0].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: session, Writes: []readgate.Write{w}})
			if err == nil && outcome.Verdict != readgate.Accepted {
				s.t.Fatalf("a commit gave %+v", outcome)
			}
			return err
		}
		writeAndDelete := func(session, shard string) error {
			defer time.Sleep(time.Second)
			s.must(commit(session, readgate.Write{Shard: shard, Content: content}))
			return commit(session, removal(shard, readgate.TrashUntilExpired))
		}
		var err error
		for i := 0; i < 30 && err == nil; i++ {
			err = writeAndDelete("team/looper", fmt.Sprint("scratch", i))
		}
		if err == nil || !strings.Contains(err.Error(), "this session keeps") {
			s.t.Fatalf("with 60 MiB in the trash and room for 36, a delete gave %v", err)
		}
		s.must(writeAndDelete("team/other", "old"))
		var ids []trash.ID
		s.must(trashcan.Can{Gateway: s.Nodes[0].Gateway()}.Each(s.t.Context(), func(string) bool { return true }, func(e trashcan.Entry) error {
			ids = append(ids, e.ID)
			return nil
		}))
		s.must(s.force(0, trashcan.Purges(ids)...))
		_ = writeAndDelete("team/looper", "first") // which has the trash counted again
		s.must(writeAndDelete("team/looper", "second"))
	})
}

func TestOneTightDiskRefusesNoDeletes(t *testing.T) {
	free := roomyDisks()
	free[0].Store(900 << 20)
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, &free[cfg.ID]} }}, func(s *stage) {
		s.Run("ann put a one => accepted v1\nann put b two => accepted v2")
		deleteAt := func(id int, shard string) error {
			g := s.Nodes[id].Gateway()
			g.TrashShares.Counted(quota.TrashCount{"ann": 48 << 20}) // as after that much has been deleted
			_, err := g.Commit(s.t.Context(), gateway.CommitRequest{Session: "ann", Writes: []readgate.Write{removal(shard, readgate.TrashUntilExpired)}})
			return err
		}
		s.must(deleteAt(1, "a"))
		err := deleteAt(0, "b")
		if err != nil && !strings.Contains(err.Error(), "this session keeps") {
			s.t.Fatal(err)
		}
		knownbug.Open(s.t, "one-tight-disk-refuses-deletes", err == nil, "the delete gave %v", err)
	})
}

func TestAnOperatorRemovesAShardThatEveryNodeHasLost(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		s.Run("agent put plan " + marked("only") + " => accepted v1 \n agent append plan more => accepted v2")
		s.Stop(0)
		s.rot(0, "only")
		s.Restart(0)
		time.Sleep(time.Minute)
		s.must(s.force(0, removal("plan", readgate.TrashUntilExpired)))
		s.wantTrash(0, "")
		s.AwaitReady()
	})
}

func TestTheLogSaysToPurgeAnEntryThatEveryNodeHasLost(t *testing.T) {
	var advice atomic.Value
	logger := slog.New(slog.NewTextHandler(lineWatcher(func(line string) {
		if strings.Contains(line, "no replica has") {
			advice.Store(line)
		}
	}), nil))
	play(t, nodetest.Options{Configure: func(cfg *node.Config) { cfg.Logger = logger }}, func(s *stage) {
		s.Run("agent put plan " + marked("only") + " => accepted v1")
		s.must(s.force(0, removal("plan", readgate.TrashUntilPurged)))
		ids, _ := s.trash(0)
		s.Stop(0)
		s.rot(0, "only")
		s.Restart(0)
		time.Sleep(time.Minute)
		if line, _ := advice.Load().(string); !strings.Contains(line, "readgate trash purge") || !strings.Contains(line, "shard=plan") {
			s.t.Fatalf("the log says %q", line)
		}
		s.must(s.force(0, trashcan.Purges(ids)...))
		s.AwaitReady()
	})
}

func TestNoBodyIsTakenForLostWhileANodeIsDown(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("agent put plan " + marked("only") + " => accepted v1 \n sleep 1s")
		for i := range 3 {
			s.Stop(i)
		}
		for i := range 2 {
			s.rot(i, "only")
			s.Restart(i)
		}
		time.Sleep(10 * time.Second)
		if lost, _ := s.Nodes[0].Gateway().Partitions.BodyIsLost(s.t.Context(), readgate.ShardID("plan"), 0); lost {
			s.t.Fatal("it is taken for lost")
		}
	})
}

func TestALostShardIsDeletedOnceItsLastHolderIsGivenUp(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("agent put plan " + marked("only") + " => accepted v1 \n sleep 1s")
		for i := range 3 {
			s.Stop(i)
		}
		for i := range 2 {
			s.rot(i, "only")
			s.Restart(i)
		}
		time.Sleep(10 * time.Second)
		began, err := time.Now(), s.force(0, removal("plan", readgate.TrashUntilExpired))
		if err == nil || !strings.Contains(err.Error(), "nodes [2]") || !strings.Contains(err.Error(), "--no-trash") || time.Since(began) > 4*time.Second {
			s.t.Fatalf("while node 2 may have the content, the delete got %v after %v", err, time.Since(began))
		}
		s.must(s.Nodes[0].GiveUpVersions(s.t.Context(), 2))
		s.must(s.force(0, removal("plan", readgate.TrashUntilExpired)))
	})
}

package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/verify/knownbug"
)

// These show that every kept version keeps all its copies, through damage and through moves.

// marked returns content that is stored as a blob, and that can be found in a file.
func marked(mark string) string { return "<" + mark + ">" + strings.Repeat(mark, 4000/len(mark)) }

// rot changes a byte of a body on a node's disk, in each copy: a commit may have staged it twice.
func (s *stage) rot(node int, mark string) {
	s.t.Helper()
	if s.copies(node, mark) == 0 {
		s.t.Fatalf("node %d has no body %s", node, mark)
	}
	s.eachSegment(node, func(f vfs.File, contents []byte) {
		_, err := f.WriteAt(bytes.ReplaceAll(contents, []byte("<"+mark+">"), []byte("!"+mark+">")), 0)
		s.must(err)
	})
}

// copies counts the sound copies of a body on a node's disk.
func (s *stage) copies(node int, mark string) (n int) {
	s.eachSegment(node, func(_ vfs.File, contents []byte) { n += bytes.Count(contents, []byte(marked(mark))) })
	return n
}

func (s *stage) eachSegment(node int, visit func(f vfs.File, contents []byte)) {
	s.t.Helper()
	synctest.Wait()
	names, err := s.Disks[node].List("/data/blobs")
	s.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, ".segment") {
			f, err := s.Disks[node].OpenReadWrite("/data/blobs/"+name, vfs.WriteCategoryUnspecified)
			s.must(err)
			contents, err := io.ReadAll(f)
			s.must(err)
			visit(f, contents)
			s.must(f.Close())
		}
	}
}

// awaitRepair gives a node a few seconds, which end before its scrub begins, to fetch a body again.
func (s *stage) awaitRepair(node int, mark string) {
	s.t.Helper()
	time.Sleep(5 * time.Second)
	if s.copies(node, mark) == 0 {
		s.t.Fatalf("node %d has no sound copy of %s, and counts %d bodies as missing", node, mark, s.usage(node).MissingBlobs)
	}
}

func TestADamagedBodyThatAPeerAsksForIsCountedAndFetchedAgain(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, damaged, empty := s.roles()
		s.Run(fmt.Sprintf("agent put plan %s => accepted v1 \n agent put plan %s => accepted v2", marked("old"), marked("new")))
		time.Sleep(time.Second)
		s.rot(damaged, "old")
		s.rot(damaged, "new")
		mend := s.lose(rpc.Blob, damaged, anyNode)
		s.Crash(empty)
		s.Disks[empty] = vfs.NewCrashableMem()
		s.Restart(empty) // it asks the leader last
		s.eventually("the disk was rebuilt", s.Nodes[empty].Ready)
		time.Sleep(time.Second)
		if missing, ready := s.usage(damaged).MissingBlobs, s.Nodes[damaged].Ready(); missing != 2 || ready {
			s.t.Errorf("it counts %d bodies as missing, and ready is %v", missing, ready)
		}
		mend()
		s.awaitRepair(damaged, "old")
		s.awaitRepair(damaged, "new")
	})
}

func TestADamagedBodyThatTheCompactorFindsIsFetchedAgain(t *testing.T) {
	muchGarbage := func(cfg *node.Config) {
		cfg.SegmentBytes, cfg.HistoryBytes, cfg.CheckpointEvery = 16<<10, 1, time.Second
	}
	play(t, nodetest.Options{Nodes: 3, Configure: muchGarbage}, func(s *stage) {
		leader, damaged, _ := s.roles()
		s.on(leader, "agent put plan "+marked("cold")+" => accepted v1")
		time.Sleep(time.Second)
		s.rot(damaged, "cold")
		for i := range 20 {
			s.mustAccept(fmt.Sprintf("agent put notes %s node=%d", marked(string(rune('a'+i))), leader))
		}
		s.awaitRepair(damaged, "cold")
	})
}

func TestADamagedBodyThatNobodyReadsIsFetchedAgain(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("agent put plan " + marked("cold") + " => accepted v1")
		time.Sleep(time.Second)
		for i := range s.Nodes {
			s.rot(i, "cold")
			s.eventually("the scrub found it", func() bool { return s.copies(i, "cold") > 0 })
		}
	})
}

func TestABodyThatTheDiskCannotReadIsFetchedAgain(t *testing.T) {
	var failing atomic.Bool
	badSectors := func(cfg *node.Config) {
		if cfg.SegmentBytes, cfg.HistoryBytes, cfg.CheckpointEvery = 16<<10, 1, time.Second; cfg.ID != 1 {
			return
		}
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "blobs/v1-0000000000000001") {
				return syscall.EIO
			}
			return nil
		}))
	}
	play(t, nodetest.Options{Nodes: 3, Configure: badSectors}, func(s *stage) {
		s.on(0, "agent put plan "+marked("cold")+" => accepted v1")
		failing.Store(true)
		for i := range 20 { // which leave the segment to the compactor
			s.mustAccept("agent put notes node=0 " + marked(string(rune('a'+i))))
		}
		time.Sleep(5 * time.Second)
		s.Stop(1) // which fails the test if the node has failed
		s.restart(1)
		s.lose(rpc.Revisions, 1, anyNode)
		s.on(1, "auditor get plan => v1 "+marked("cold"))
	})
}

// A logText is what nodes have logged.
type logText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logText) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logText) count(part string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Count(l.text.String(), part)
}

func TestAShardWhoseOnlyCopyIsDamagedIsNamedAndCanBeDeleted(t *testing.T) {
	var log logText
	keepLog := func(cfg *node.Config) { cfg.Logger = slog.New(slog.NewTextHandler(&log, nil)) }
	play(t, nodetest.Options{Configure: keepLog}, func(s *stage) {
		s.Run("agent put plan " + marked("only") + " => accepted v1")
		s.Stop(0)
		s.rot(0, "only")
		s.Restart(0) // it reads its shards at once, and so is never ready
		time.Sleep(time.Minute)
		if named := log.count("shard=plan"); named != 1 || s.Nodes[0].Ready() {
			s.t.Fatalf("the log names the shard %d times, and ready is %v", named, s.Nodes[0].Ready())
		}
		s.Run("agent delete plan => accepted v2 \n agent put plan LONG => accepted v3")
		s.AwaitReady()
	})
}

func TestTokensCanBeIssuedThoughEveryCopyOfTheirTableIsDamaged(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		issue := func() error {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
			defer cancel()
			_, _, err := access.NewStore(s.Nodes[0].Gateway(), "").Issue(ctx, access.Grant{Holder: "holder", Admin: true})
			return err
		}
		for range 40 { // enough for the table to become a blob
			s.must(issue())
		}
		s.Stop(0)
		s.eachSegment(0, func(f vfs.File, contents []byte) {
			_, err := f.WriteAt(bytes.ReplaceAll(contents, []byte(`"tokens"`), []byte(`"t!kens"`)), 0)
			s.must(err)
		})
		s.Restart(0)
		time.Sleep(time.Minute)
		err := issue()
		knownbug.Open(s.t, "damaged-tokens-need-restore", err == nil, "issuing a token gave: %v", err)
	})
}

// supersede gives each of many shards two versions, and deletes every other. It returns the first versions.
func (s *stage) supersede() (versions []readgate.Position) {
	for i := range manyShards {
		s.mustAccept(fmt.Sprintf("agent%d put doc%[1]d %s", i, marked(fmt.Sprint("old", i))))
		history, err := s.Nodes[0].Gateway().History(s.t.Context(), fmt.Sprint("doc", i))
		s.must(err)
		versions = append(versions, history[0].Version)
		s.mustAccept(fmt.Sprintf([]string{"agent%d delete doc%[1]d", "agent%d put doc%[1]d LONG"}[i%2], i))
	}
	return versions
}

func TestOldVersionsGoWithTheirPartition(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		founders int
		change   func(*stage)
	}{
		"one copy moves":         {1, func(s *stage) { s.awaitShare(s.Add()) }},
		"every disk is replaced": {3, (*stage).replaceEveryDisk},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: c.founders}, func(s *stage) {
				versions := s.supersede()
				c.change(s)
				s.Kill(s.all()...) // so that no cache has them
				s.restart(s.all()...)
				for i, version := range versions {
					doc, err := s.Nodes[0].Gateway().Peek(s.t.Context(), fmt.Sprint("doc", i), version)
					if err != nil || string(doc.Content) != marked(fmt.Sprint("old", i)) {
						s.t.Fatalf("the old version of doc%d: %v", i, err)
					}
				}
			})
		})
	}
}

func TestAnOldVersionIsFetchedOnceItsOnlyHolderIsBack(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("agent put plan " + marked("old") + " => accepted v1 \n agent put plan " + marked("new") + " => accepted v2 \n sleep 25s")
		for _, i := range []int{0, 1} {
			s.rot(i, "old")
		}
		s.Stop(2)
		for _, i := range []int{0, 1} {
			s.Stop(i)
			s.Restart(i)
		}
		s.Run("sleep 1m") // in which both find the damage, and ask each other in vain
		s.restart(2)
		s.eventually("both have it again", func() bool { return s.copies(0, "old") > 0 && s.copies(1, "old") > 0 })
	})
}

// snapshot begins one on node 0. Its result reads it, and returns each shard's content.
func (s *stage) snapshot() (read func() map[string]string) {
	s.t.Helper()
	snapshot, err := s.Nodes[0].Gateway().Snapshot(s.t.Context())
	s.must(err)
	return func() map[string]string {
		s.t.Helper()
		var mu sync.Mutex
		contents := map[string]string{}
		s.must(snapshot.EachShard(s.t.Context(), func(string) bool { return true }, func(shard string, doc readgate.Document) error {
			mu.Lock()
			defer mu.Unlock()
			contents[shard] = string(doc.Content)
			return nil
		}))
		return contents
	}
}

func TestASnapshotOutlastsTheMoveOfItsPartitions(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		s.create(0, manyShards, 2000)
		read := s.snapshot()
		for i := range manyShards {
			s.mustAccept(fmt.Sprintf("task%d put doc%[1]d LONG", i))
		}
		s.awaitShare(s.Add())
		contents := read()
		for i := range manyShards {
			if content := contents[fmt.Sprint("doc", i)]; content != strings.Repeat("x", 2000) {
				s.t.Fatalf("doc%d has %.40q", i, content)
			}
		}
	})
}

func TestAnOldVersionThatThePeersHaveTrimmedKeepsNoNodeWaiting(t *testing.T) {
	oneKeepsHistory := func(cfg *node.Config) {
		if cfg.CheckpointEvery = time.Second; cfg.ID != 2 {
			cfg.HistoryBytes = 1
		}
	}
	play(t, nodetest.Options{Nodes: 3, Configure: oneKeepsHistory}, func(s *stage) {
		s.Stop(2)
		s.on(0, "agent put plan "+marked("old")+" => accepted v1", "agent put plan "+marked("new")+" => accepted v2")
		s.eventually("the others trimmed it", func() bool { return s.usage(0).HistoryBytes+s.usage(1).HistoryBytes == 0 })
		s.restart(2)
	})
}

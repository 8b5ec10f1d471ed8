package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/trashcan"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// noise is content that no compression changes, so that a search of the files finds it.
func noise(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

// filesWith returns the files beneath a folder that have one of some secrets.
func filesWith(files vfs.FS, dir string, secrets [][]byte) (paths []string) {
	names, _ := files.List(dir) // a file has none
	for _, name := range names {
		path := files.PathJoin(dir, name)
		if f, err := files.Open(path); err == nil {
			content, _ := io.ReadAll(f) // nor has a folder any content
			_ = f.Close()
			if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(content, secret) }) {
				paths = append(paths, path)
			}
		}
		paths = append(paths, filesWith(files, path, secrets)...)
	}
	return paths
}

// leak writes versions of every form, among other shards. It returns a secret of each.
func (s *stage) leak(shard string, others map[string][]byte) (secrets [][]byte) {
	var content []byte
	for i, grows := range []int{40, 500, 3000, 40, 40, 3000, 40} {
		content = append(content, noise(grows)...)
		secrets = append(secrets, content[len(content)-24:])
		s.must(s.force(0, readgate.Write{Shard: shard, Content: content, Trash: []readgate.Trash{readgate.NoTrash, readgate.TrashUntilExpired, readgate.TrashUntilPurged}[i%3]}))
		var writes []readgate.Write
		for j := range 100 {
			name := fmt.Sprint("other/", len(others))
			others[name] = noise(300 + j%2*2000)
			writes = append(writes, readgate.Write{Shard: name, Content: others[name]})
		}
		s.must(s.force(0, writes...))
		time.Sleep(4 * time.Second)
	}
	return secrets
}

func (s *stage) purge(via int, shard string) {
	_, _, err := trashcan.Can{Gateway: s.Nodes[via].Gateway()}.Erase(s.t.Context(), shard, nil, func(ctx context.Context, writes []readgate.Write) (readgate.Position, error) {
		outcome, err := s.Nodes[via].Gateway().Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("rm"), Scope: readgate.ScopeCommit, Forced: true, Writes: writes})
		return outcome.Position, err
	})
	s.must(err)
}

func (s *stage) wantWiped(secrets [][]byte) {
	s.t.Helper()
	time.Sleep(3 * time.Minute)
	for i, n := range s.Nodes {
		if status, left := n.Status(), filesWith(s.Disks[i], "/data", secrets); left != nil || status.Reasons.Has(node.Wiping) || status.Usage.MissingBlobs > 0 || status.Usage.History.Lost {
			s.t.Fatalf("node %d has a secret in %v: %s %+v", i, left, status.Reasons, status.Usage)
		}
	}
}

func TestAPurgeLeavesNoContentInAnyFileOrCache(t *testing.T) {
	var free atomic.Uint64
	free.Store(1 << 39)
	play(t, nodetest.Options{Nodes: 5, Configure: func(cfg *node.Config) { cfg.FS, cfg.SegmentBytes = withRoom{cfg.FS, &free}, 128<<10 }}, func(s *stage) {
		s.set(cluster.TrashRetention, "10s") // so that some entries have gone, and are only in their own histories
		others, id := map[string][]byte{}, readgate.ShardID("notes")
		secrets := s.leak("notes", others)
		before, err := s.Nodes[0].Gateway().History(s.t.Context(), "notes")
		s.must(err)
		away := 0
		for i, n := range s.Nodes {
			_, err := n.Gateway().Peek(s.t.Context(), "notes", before[0].Version)
			if s.must(err); !n.Gateway().Partitions.Remote(id) {
				away = i
			}
		}
		found := strings.Join(filesWith(s.Disks[away], "/data", secrets), " ")
		if !strings.Contains(found, "/blobs/") || !strings.Contains(found, ".blob") {
			t.Fatalf("a replica has the secrets only in %s", found)
		}

		s.Crash(away)
		via := (away + 1) % len(s.Nodes)
		free.Store(64 << 20)
		time.Sleep(5 * time.Second)
		if !s.Nodes[via].Reasons().Has(node.DiskFull) {
			t.Fatal("the disks are not full")
		}
		s.purge(via, "notes")
		s.wantTrash(via, "")
		wantGone := func(n *node.Node) {
			for _, c := range before {
				if doc, err := n.Gateway().Peek(s.t.Context(), "notes", c.Version); err == nil || !strings.Contains(err.Error(), "no longer keeps") {
					t.Fatalf("version %d has %d bytes: %v", c.Version, len(doc.Content), err)
				}
			}
		}
		for _, n := range s.Nodes {
			if n != nil {
				wantGone(n)
			}
		}
		time.Sleep(20 * time.Second)
		for i, n := range s.Nodes {
			if n != nil && (n.Bodies().InUse(id) || strings.Contains(strings.Join(filesWith(s.Disks[i], "/data", secrets), " "), "blob")) {
				t.Fatalf("node %d keeps a version while another is away: %s", i, n.Reasons())
			}
		}
		s.Restart(away)
		time.Sleep(time.Second)
		wantGone(s.Nodes[away])
		s.wantWiped(secrets)

		free.Store(1 << 39)
		others["notes"] = noise(3000)
		s.must(s.force(via, readgate.Write{Shard: "notes", Content: others["notes"]}))
		s.Crash(0, 1, 2, 3, 4)
		for i := range s.Nodes {
			s.Restart(i)
		}
		s.AwaitReady()
		s.wantWiped(secrets)
		for name, content := range others {
			if doc, err := s.Nodes[via].Gateway().Peek(s.t.Context(), name, 0); err != nil || !bytes.Equal(doc.Content, content) {
				t.Fatalf("%s has %d bytes of %d: %v", name, len(doc.Content), len(content), err)
			}
		}
		after, err := s.Nodes[away].Gateway().History(s.t.Context(), "notes")
		for i := range before {
			before[i].Erased = true
		}
		if s.must(err); !slices.Equal(after[2:], before) || after[0].Erased || !after[1].Deleted {
			t.Fatalf("the history is\n%v\nand was\n%v", after, before)
		}
	})
}

// A current version outlives its page, and moves to a table. One that has been trimmed stays in its page, though no chain names it.
func TestAPurgeFindsRevisionsThatHaveMovedOrBeenTrimmed(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.HistoryBytes = 1 }}, func(s *stage) {
		secrets := [][]byte{noise(40), noise(40)}
		s.must(s.force(0, readgate.Write{Shard: "moved", Content: secrets[0]}))
		for round := range 5 {
			var writes []readgate.Write
			for i := range 200 {
				writes = append(writes, readgate.Write{Shard: fmt.Sprint("churn/", i), Content: noise(1000)})
			}
			if round == 4 {
				s.must(s.force(0, readgate.Write{Shard: "trimmed", Content: secrets[1]}))
				s.must(s.force(0, readgate.Write{Shard: "trimmed", Content: []byte("removed")}))
			} else {
				time.Sleep(15 * time.Second)
			}
			s.must(s.force(0, writes...))
		}
		time.Sleep(time.Minute)
		if found := filesWith(s.Disks[1], "/data/partitions", secrets[:1]); !strings.Contains(strings.Join(found, " "), ".sst") || filesWith(s.Disks[1], "/data/partitions", secrets[1:]) == nil {
			t.Fatalf("the secrets are not where the test needs them: %v", found)
		}
		s.purge(0, "moved")
		s.purge(1, "trimmed")
		s.wantWiped(secrets)
	})
}

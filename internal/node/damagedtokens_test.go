package node_test

import (
	"bytes"
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

func TestTheOnlyReplicaOfTheTokensIsMendedFromANodesFiles(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens.json")
	play(t, nodetest.Options{}, func(s *stage) {
		serve := func(work func(context.Context, *access.Store)) {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
			defer cancel()
			store, stopped := access.NewStore(s.Nodes[0].Gateway(), "root"), make(chan struct{})
			store.KeepIn(file)
			go func() { store.FollowOnceUsed(ctx); close(stopped) }()
			work(ctx, store)
			cancel()
			<-stopped
		}
		issue := func(ctx context.Context, store *access.Store) string {
			_, secret, err := store.Issue(ctx, access.Grant{Holder: "holder", Admin: true})
			s.must(err)
			return secret
		}
		var last string
		serve(func(ctx context.Context, store *access.Store) {
			for range 40 { // enough for the table to become a blob
				last = issue(ctx, store)
			}
		})
		s.damageTokens()
		serve(func(ctx context.Context, store *access.Store) {
			time.Sleep(15 * time.Second)
			_, err := store.Authenticate(ctx, last, time.Now())
			s.must(err)
			issue(ctx, store)
		})
	})
}

func TestTheLogAdvisesNoDeletionOfADamagedTableOfTokens(t *testing.T) {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	play(t, nodetest.Options{Configure: func(c *node.Config) { c.Logger = logger }}, func(s *stage) {
		store := access.NewStore(s.Nodes[0].Gateway(), "root")
		for range 40 { // enough for the table to become a blob
			_, _, err := store.Issue(s.t.Context(), access.Grant{Holder: "holder", Admin: true})
			s.must(err)
		}
		s.damageTokens()
		s.fetchInVain(readgate.SystemShard("tokens"))
		s.fetchInVain(readgate.SignersShard)
	})
	if said := log.String(); strings.Contains(said, "readgate rm") || strings.Count(said, "restore a backup") != 2 {
		t.Errorf("the log has:\n%s", said)
	}
}

func (s *stage) fetchInVain(shard string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 15*time.Second)
	defer cancel()
	if _, _, err := s.Nodes[0].Gateway().Latest(ctx, shard); err == nil {
		s.t.Errorf("%s is not damaged", shard)
	}
	<-ctx.Done()
}

// damageTokens restarts node 0 with its bodies of the table and the signers damaged.
func (s *stage) damageTokens() {
	s.Stop(0)
	for _, text := range []string{`"tokens"`, "sealed signers"} {
		damaged := 0
		s.eachSegment(0, func(f vfs.File, contents []byte) {
			damaged += bytes.Count(contents, []byte(text))
			_, err := f.WriteAt(bytes.ReplaceAll(contents, []byte(text), bytes.ToUpper([]byte(text))), 0)
			s.must(err)
		})
		if damaged == 0 {
			s.t.Fatalf("no body has %s", text)
		}
	}
	s.Restart(0)
}

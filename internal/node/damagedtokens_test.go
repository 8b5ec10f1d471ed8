package node_test

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
			for range 20 {
				last = issue(ctx, store)
			}
		})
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
		serve(func(ctx context.Context, store *access.Store) {
			time.Sleep(15 * time.Second)
			_, err := store.Authenticate(ctx, last, time.Now())
			s.must(err)
			issue(ctx, store)
		})
	})
}

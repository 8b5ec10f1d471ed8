package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/arena"
)

// largeShards starts two nodes, and writes some shards of 1 MiB through one. It returns the other, whose cache is empty.
func largeShards(t *testing.T, count int) (cold *gateway.Gateway, bodies *arena.Arena, names []string) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 2, Configure: func(cfg *node.Config) { cfg.MemoryBytes = 1 << 30 }})
	for i := range count {
		names = append(names, fmt.Sprint("large/", i))
		write := readgate.Write{Shard: names[i], Content: append(bytes.Repeat([]byte("a"), 1<<20), "end"...)}
		if _, err := blind(t.Context(), c.Nodes[0].Gateway(), write); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(time.Second) // for the log to reach it
	for _, name := range names {
		c.Nodes[1].Bodies().Drop(readgate.ShardID(name), math.MaxInt64)
	}
	return c.Nodes[1].Gateway(), c.Nodes[1].Bodies(), names
}

func blind(ctx context.Context, g *gateway.Gateway, writes ...readgate.Write) (readgate.Outcome, error) {
	return g.Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("test"), Forced: true, Writes: writes})
}

func codeOf(err error) readgate.Code {
	if r, ok := errors.AsType[*readgate.Refusal](err); ok {
		return r.Code
	}
	return ""
}

func TestCommitLoadsOnlyTheBasesThatItNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		write readgate.Write
		want  readgate.Code
	}{
		"deletes":      {readgate.Write{Kind: readgate.Delete}, ""},
		"short texts":  {readgate.Write{Content: make([]byte, 2000)}, ""},
		"many appends": {readgate.Write{Kind: readgate.Append, Content: []byte("x")}, readgate.TooLarge},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, bodies, names := largeShards(t, 20)
			var writes []readgate.Write
			for _, test.write.Shard = range names {
				writes = append(writes, test.write)
			}
			_, err := blind(t.Context(), g, writes...)
			time.Sleep(time.Second) // for the cache to do its accounts
			if codeOf(err) != test.want || bodies.Bytes() > 1<<20 {
				t.Errorf("%s: got %v, with %d bytes loaded", name, err, bodies.Bytes())
			}
		})
	}
}

func TestLargeBaseIsLoadedForAnEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, _, names := largeShards(t, 1)
		_, err := blind(t.Context(), g, readgate.Write{Shard: names[0], Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "end", New: "fin"}}})
		doc, _ := g.Peek(t.Context(), names[0], 0)
		if err != nil || len(doc.Content) != 1<<20+3 || !bytes.HasSuffix(doc.Content, []byte("afin")) {
			t.Errorf("got %v, and %d bytes", err, len(doc.Content))
		}
	})
}

func TestLargeShardIsLoadedOnlyOnceThereIsMemoryForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, bodies, names := largeShards(t, 1)
		controller := admission.New(admission.Config{MemoryBytes: 256 << 20})
		var hog, reader admission.Pass
		controller.Enter(&hog, "", "hog")
		controller.Enter(&reader, "", "reader")
		hog.Holding(1 << 30)
		read := make(chan readgate.ShownDocument)
		go func() {
			doc, _, _ := g.Read(reader.In(t.Context()), gateway.ReadRequest{Session: "reader", Shard: names[0]})
			read <- doc
		}()
		time.Sleep(time.Second)
		if bodies.Bytes() > 0 {
			t.Errorf("%d bytes were loaded", bodies.Bytes())
		}
		hog.Leave()
		if doc := <-read; len(doc.Content) != 1<<20+3 || reader.Held() != len(doc.Content) {
			t.Errorf("it read %d bytes, and holds %d", len(doc.Content), reader.Held())
		}
	})
}

func TestFoldersOfOneCommitAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
		for depth, want := range map[int]readgate.Code{8: "", 240: readgate.TooLarge} {
			var writes []readgate.Write
			for i := range 1000 {
				writes = append(writes, readgate.Write{Shard: fmt.Sprintf("%d/%d/%sx", depth, i, strings.Repeat("d/", depth))})
			}
			if _, err := g.Commit(t.Context(), gateway.CommitRequest{Session: "a", Writes: writes}); codeOf(err) != want {
				t.Errorf("at a depth of %d: %v", depth, err)
			}
		}
	})
}

package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A watched context calls a function whenever it is asked whether it has ended.
type watched struct {
	context.Context
	look func()
}

func (w watched) Err() error {
	w.look()
	return w.Context.Err()
}

func TestASearchIsCompiledOnlyOnceItHasBeenAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
		controller := admission.New(admission.Config{MemoryBytes: 256 << 20})
		hogs := make([]admission.Pass, 3)
		for i := range hogs {
			controller.Enter(&hogs[i], "", fmt.Sprint("hog", i))
		}
		hogs[0].TryWork(1 << 30)
		hogs[1].TryWork(1 << 30)
		search, err := grep.Prepare("", grep.Query{Regex: strings.Repeat(`\pL`, 300) + "("})
		if err != nil {
			t.Fatalf("it was parsed before admission: %v", err)
		}
		done := make(chan error, 1)
		go func() {
			_, _, err := g.Search(admission.With(t.Context(), &hogs[2]), gateway.SearchRequest{Session: "a", Search: search})
			done <- err
		}()
		if synctest.Wait(); len(done) > 0 {
			t.Fatalf("with no room for heavy work it got %v", <-done)
		}
		hogs[0].Leave()
		if err := <-done; codeOf(err) != readgate.BadRequest {
			t.Errorf("it got %v", err)
		}
	})
}

func TestBasesAreNotKeptToTellWhetherTheyAreText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 40
		g := nodetest.Start(t, nodetest.Options{Configure: func(cfg *node.Config) { cfg.MemoryBytes = 16 << 20 }}).Nodes[0].Gateway()
		var writes []readgate.Write
		for i := range count {
			w := readgate.Write{Shard: fmt.Sprint("logs/", i), Content: bytes.Repeat([]byte("a"), 4<<20)}
			if i == count-1 {
				w.Content[0], w.ContentType = 0xff, "image/png"
			}
			if _, err := blind(t.Context(), g, w); err != nil {
				t.Fatal(err)
			}
			writes = append(writes, readgate.Write{Shard: w.Shard, Content: []byte("archived"), Doubts: readgate.MayBeBase64})
		}
		var round gateway.Round
		before := liveBytes()
		begun := g.BeginCommit(t.Context(), &round, gateway.CommitRequest{Session: readgate.SystemSession("test"), Forced: true, Writes: writes})
		if held := liveBytes() - before; held > 32<<20 {
			t.Errorf("the commit holds %d MiB", held>>20)
		}
		round.Submit(t.Context(), false)
		if _, err := g.FinishCommit(t.Context(), begun); codeOf(err) != readgate.AmbiguousWrite {
			t.Errorf("over an image it got %v", err)
		}
		begun.Release()
		if _, err := blind(t.Context(), g, writes[:count-1]...); err != nil {
			t.Errorf("over texts it got %v", err)
		}
	})
}

func TestATakeStopsLookingForAFreeNameAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
		var writes []readgate.Write
		for i := range 400 {
			writes = append(writes, readgate.Write{Shard: fmt.Sprint("open/", i)}, readgate.Write{Shard: fmt.Sprint("doing/", i)})
		}
		if _, err := blind(t.Context(), g, writes...); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var looks atomic.Int32
		_, err := g.Commit(watched{ctx, func() {
			if looks.Add(1) == 200 {
				cancel()
			}
		}}, gateway.CommitRequest{Session: "a", Key: "k", Take: &readgate.Take{From: "open/", To: "doing/"}})
		if codeOf(err) != readgate.Unavailable {
			t.Errorf("it got %v, and looked at its context %d times", err, looks.Load())
		}
	})
}

func TestACommitKeepsNoPatternsOfTheSearchesThatItHasChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(t)
		for i := range 30 {
			search, _ := grep.Prepare("notes/", grep.Query{Regex: strings.Repeat(`\pL`, 200+i)})
			_, receipts, err := r.Search(t.Context(), gateway.SearchRequest{Session: "ann", Search: search})
			if err != nil {
				t.Fatal(err)
			}
			r.Settle(receipts[0], true)
		}
		r.put("notes/a", "text")
		var round gateway.Round
		before := liveBytes()
		begun := r.BeginCommit(t.Context(), &round, gateway.CommitRequest{Session: "ann", Writes: []readgate.Write{{Shard: "plan"}}})
		defer begun.Release()
		round.Submit(t.Context(), false)
		outcome, err := r.FinishCommit(t.Context(), begun)
		if held := liveBytes() - before; held > 16<<20 || err != nil || outcome.Verdict != readgate.Accepted {
			t.Errorf("it got %v, %v, and holds %d MiB", outcome.Verdict, err, held>>20)
		}
	})
}

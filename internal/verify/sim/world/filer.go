package world

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"readgate"
	"readgate/internal/verify/history"
)

// filesPrefix is of shards that must stay valid JSON.
const filesPrefix = "files/"

// A filer is an agent that patches, inserts, copies and moves.
type filer struct{ worker }

func (w *world) runFiler() {
	f := &filer{worker{agent: agent{client: client{world: w, pool: w.newPool()}, mcpShare: pick(0, 0.5)}}}
	if w.faults != nil {
		f.flakiness = pick(0, 0.01, 0.1)
	}
	for f.forget(); !w.stopping; f.think() {
		f.via = pick(nil, f.via, pick(f.hosts...))
		order := rand.Perm(5)
		shard, other := fmt.Sprint(filesPrefix, order[0]), fmt.Sprint(filesPrefix, order[1])
		f.look(shard)
		pick(
			func() { f.do(f.document(shard)) },
			func() { f.do(f.change(shard)) },
			func() { f.look(other); f.do(f.carry(shard, other)...) },
			func() { f.beside(shard, f.change(shard)) },
			func() { f.look(other); f.beside(shard, f.carry(shard, other)...) },
			pick(f.forget, f.forget, func() { f.spoil(shard) }),
		)()
	}
}

func (f *filer) look(shard string) {
	if chance(0.85) {
		f.fetch(shard)
	} else if chance(0.5) {
		f.read(history.Head, shard)
	}
}

func (f *filer) document(shard string) step {
	content := fmt.Sprintf("{\n\"list\": [0, 0],\n%q: \"%0*d\"\n}\n", f.unique("k"), pick(1, 1500), 0)
	return step{
		readgate.Write{Shard: shard, Content: []byte(content)},
		history.Write{Shard: shard, After: history.Sum([]byte(content)), Change: &history.Change{Content: content}},
	}
}

// change returns a write that fits every document. Its record has the edit that comes to the same.
func (f *filer) change(shard string) step {
	word := fmt.Sprintf("%q", f.unique("k"))
	as := func(kind readgate.WriteKind, content string, partial bool, old, changed string) step {
		return step{
			readgate.Write{Shard: shard, Kind: kind, Content: []byte(content), Line: 1},
			history.Write{Shard: shard, Partial: partial, Change: &history.Change{Edits: []history.Edit{{Old: old, New: changed}}}},
		}
	}
	return pick(
		as(readgate.Insert, word+": 1,", false, "{\n", "{\n"+word+": 1,\n"),
		as(readgate.Patch, `[{"op":"add","path":"/list/0","value":`+word+`}]`, false, "[", "["+word+", "),
		as(readgate.Patch, `[{"op":"add","path":"/list/-","value":`+word+`}]`, true, "]", ", "+word+"]"),
		as(readgate.Merge, "{"+word+":1}", true, "\n}", ",\n"+word+": 1\n}"),
	)
}

// carry returns a copy, or a move.
func (*filer) carry(from, to string) []step {
	return []step{
		{readgate.Write{Shard: to, From: from}, history.Write{Shard: to, Change: &history.Change{From: from}}},
		{readgate.Write{Shard: from, Kind: readgate.Delete}, history.Write{Shard: from, Delete: true}},
	}[:pick(1, 1, 2)]
}

// beside uploads a commit while another of the session changes a shard (rule 12).
func (f *filer) beside(shard string, steps ...step) {
	var uploading sync.WaitGroup
	var op history.Op
	p := f.planOf(steps...)
	p.upload = spread(100*time.Millisecond, 600*time.Millisecond)
	uploading.Go(func() { op = f.submit(p) })
	time.Sleep(spread(20*time.Millisecond, 80*time.Millisecond))
	f.submit(f.planOf(f.change(shard)))
	uploading.Wait()
	f.recover(op)
}

func (f *filer) spoil(shard string) {
	text := f.unique("line")
	p := f.planOf(step{
		readgate.Write{Shard: shard, Kind: readgate.Append, Content: []byte(text)},
		history.Write{Shard: shard, Partial: true, Change: &history.Change{Append: text}},
	})
	if op := f.submit(p); op.Status == http.StatusOK {
		f.failf("a commit left a shard invalid: %v", op)
	}
}

// isPlain reports whether a PUT or a DELETE can make a write.
func isPlain(w *readgate.Write) bool {
	return w.From == "" && (w.Kind == readgate.Put || w.Kind == readgate.Delete)
}

// addFilersMembers completes the JSON form of the writes that only filers make.
func addFilersMembers(o object, w *readgate.Write) {
	switch {
	case w.From != "":
		o["content"], o["copy"] = nil, w.From
	case w.Kind == readgate.Insert:
		o["insert"], o["line"] = string(w.Content), w.Line
	case w.Kind == readgate.Merge, w.Kind == readgate.Patch:
		o["patch"] = jsontext.Value(w.Content)
	}
}

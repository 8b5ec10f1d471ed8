package part

import (
	"slices"
	"sync"

	"readgate"
)

// Parts are read of few shards, and mostly of their newest versions. So all requests share the texts of the versions that were
// last asked about, and each is copied and parsed once. What is found out about a text takes up to about twice its size again.
const (
	maxTexts     = 64
	maxTextBytes = 3 * readgate.MaxShardBytes
)

// Texts has those. The zero value is ready.
type Texts struct {
	mu    sync.Mutex
	kept  []keptText // the one that was last used is last
	bytes int
}

type keptText struct {
	shard   readgate.ID
	version readgate.Position
	size    int
	text    func() *Text
}

// Forget drops every text.
func (ts *Texts) Forget() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.kept, ts.bytes = nil, 0
}

// Find returns the text of a version and the size of its content, or nil.
func (ts *Texts) Find(shard readgate.ID, version readgate.Position) (_ *Text, size int) {
	ts.mu.Lock()
	k, found := ts.use(shard, version)
	ts.mu.Unlock()
	if !found {
		return nil, 0
	}
	return k.text(), k.size
}

// Of returns the text of a document. It keeps nothing of the document's memory.
func (ts *Texts) Of(shard readgate.ID, doc readgate.Document) *Text {
	ts.mu.Lock()
	k, found := ts.use(shard, doc.Version)
	if !found {
		k = keptText{shard, doc.Version, len(doc.Content), sync.OnceValue(func() *Text {
			doc.Content = slices.Clone(doc.Content)
			return Of(doc)
		})}
		for ts.bytes += k.size; ts.bytes > maxTextBytes || len(ts.kept) == maxTexts; ts.kept = slices.Delete(ts.kept, 0, 1) {
			ts.bytes -= ts.kept[0].size
		}
		ts.kept = append(ts.kept, k)
	}
	ts.mu.Unlock()
	return k.text()
}

func (ts *Texts) use(shard readgate.ID, version readgate.Position) (keptText, bool) {
	for i, k := range slices.Backward(ts.kept) {
		if k.version == version && k.shard == shard {
			ts.kept = append(slices.Delete(ts.kept, i, i+1), k)
			return k, true
		}
	}
	return keptText{}, false
}

package merge

import (
	"regexp"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

var kinds = map[string]Kind{"log": Log, "list": List, "sections": Sections, "numbers": Numbers}

// Declare compiles a declaration that the cluster's rules have checked.
func Declare(spelled cluster.Declaration) *Declaration {
	kind, slack, _ := cluster.CutKind(spelled.Kind)
	d := &Declaration{Kind: kinds[kind], Slack: slack, Stamp: spelled.Stamp, digest: xxh3.HashString(kind + "\n" + spelled.ID + "\n" + spelled.Stamp)}
	d.Drops, _ = strconv.Atoi(spelled.Drops)
	if spelled.ID != "" && d.Kind != Numbers {
		d.ID = regexp.MustCompile(spelled.ID)
	}
	if spelled.Deal != "" && d.isList() {
		d.Deal = newDeal(spelled.Deal)
	}
	return d
}

func (d *Declaration) isList() bool { return d.Kind == List || d.Kind == Sections }

// IsList reports whether the kind has entries, all of which count for a session that has changed none.
func (d *Declaration) IsList() bool { return d.isList() }

// Recalls reports whether what Own.Wrote returned was found under this very declaration. The empty text was not.
func (d *Declaration) Recalls(encoded string) bool {
	var o Own
	return wire.Unmarshal([]byte(encoded), &o) == nil && (o.lost || o.under == d.digest)
}

// A text takes up to about four times its Weight once it is parsed, and a little if it is empty.
const (
	maxKeptBytes  = 16 << 20
	bytesOverhead = 256
	maxCompiled   = 256
)

// Texts has the declarations in force, and the versions that were last compared, so that requests parse each once. The zero value is ready.
type Texts struct {
	mu       sync.Mutex
	compiled map[cluster.Declaration]*Declaration
	// A text moves to young when it is used. Once that has half of maxKeptBytes, old is dropped.
	young, old map[textKey]*Text
	youngBytes int
}

type textKey struct {
	*Declaration
	shard   readgate.ID
	version readgate.Position
}

// DeclarationOf returns that of a shard which some rules declare.
func (ts *Texts) DeclarationOf(rules *cluster.Rules, shard string) *Declaration {
	return ts.Compiled(rules.Merges.Of(shard))
}

// Compiled is Declare, but gives all its callers the same result.
func (ts *Texts) Compiled(spelled cluster.Declaration) *Declaration {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.compiled == nil || len(ts.compiled) > maxCompiled {
		ts.compiled = map[cluster.Declaration]*Declaration{}
	}
	if ts.compiled[spelled] == nil {
		ts.compiled[spelled] = Declare(spelled)
	}
	return ts.compiled[spelled]
}

// Forget drops every text.
func (ts *Texts) Forget() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.young, ts.old = nil, nil
}

// Find returns the text of a version, or nil.
func (ts *Texts) Find(d *Declaration, shard readgate.ID, version readgate.Position) *Text {
	return ts.Keep(d, shard, version, nil)
}

// Keep returns the text of a version. That is the given one, which may be nil, unless another is kept already.
func (ts *Texts) Keep(d *Declaration, shard readgate.ID, version readgate.Position, text *Text) *Text {
	key := textKey{d, shard, version}
	if text != nil {
		text.Weight() // while others can use the cache
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if kept := ts.young[key]; kept != nil {
		return kept
	} else if kept = ts.old[key]; kept != nil {
		text = kept
	} else if text == nil {
		return nil
	}
	if ts.young == nil || ts.youngBytes > maxKeptBytes/2 {
		ts.old, ts.young, ts.youngBytes = ts.young, map[textKey]*Text{}, 0
	}
	ts.young[key], ts.youngBytes = text, ts.youngBytes+text.Weight()+bytesOverhead
	return text
}

package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

func TestNameLogAnswersUntilItIsTrimmedAndThenHoldsNothing(t *testing.T) {
	log := nameLog{changes: []nameChange{
		{cluster.Stamp{Position: 10}, "a", true},
		{cluster.Stamp{Position: 20, Time: time.Second}, "a", false},
		{cluster.Stamp{Position: 20, Time: time.Second}, "b", true},
	}}
	log.trim(timing.KeepNameChanges)
	if existed, ok := log.since(9); !ok || !maps.Equal(existed, map[string]bool{"a": false, "b": false}) {
		t.Errorf("before all changes: %v, %v", existed, ok)
	}

	log.trim(timing.KeepNameChanges + time.Second)
	if _, ok := log.since(9); ok {
		t.Error("it answered for a position before a change that it has dropped")
	}
	if existed, ok := log.since(10); !ok || !maps.Equal(existed, map[string]bool{"a": true, "b": false}) {
		t.Errorf("at the dropped change: %v, %v", existed, ok)
	}

	log.trim(time.Hour)
	if existed, ok := log.since(20); !ok || len(existed) > 0 || log.changes != nil {
		t.Errorf("long after the last change: %v, %v, and it holds %v", existed, ok, log.changes)
	}
}

// The store has room for a hundred names or so, which are thus loaded, dropped, and in some runs too many.
func TestNamesAreListedAlikeFromMemoryAndFromTheDatabase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, exist := newLoneStore(t), map[string]bool{}
		defer func() { s.must(s.Close()) }()
		r, name := s.replica(), rapid.StringMatching(`[ab]/[a-f]{1,3}`)
		for range rapid.IntRange(1, 400).Draw(t, "changes") {
			change := nameChange{name: name.Draw(t, "name")}
			if change.created = !exist[change.name]; change.created {
				exist[change.name] = true
			} else {
				delete(exist, change.name)
			}
			s.must(r.with(func() { r.createOrDelete(change) }))
			if rapid.IntRange(0, 50).Draw(t, "saves") == 0 {
				s.checkpoint(r)
			}
			request := listing{"a/", name.Draw(t, "after"), rapid.IntRange(1, 50).Draw(t, "limit")}
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(exist)), func(n string) bool { return n <= request.after || n >= "b" })
			page, err := (&namesQuery{listing: request}).answer(r)
			if s.must(err); !slices.Equal(page.shards, want[:min(len(want), request.limit)]) || page.more != (len(want) > request.limit) {
				t.Fatalf("%+v gave %+v of %v", request, page, want)
			}
		}
	})
}

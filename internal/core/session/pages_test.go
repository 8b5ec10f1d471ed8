package session

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Subjects do not affect each other, so a session of many pages must show what one session for each subject does.
func TestManyPagesHoldWhatSmallSessionsDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		large, small := newAgent(), map[string]*agent{}
		each := func(do func(*agent)) {
			before := large.now
			for _, a := range small {
				a.now = before
				do(a)
			}
			do(large)
		}
		t.Repeat(map[string]func(*rapid.T){
			"read": func(t *rapid.T) {
				first, step := rapid.IntRange(0, 299).Draw(t, "first"), rapid.IntRange(0, 7).Draw(t, "step")
				deliver := rapid.Bool().Draw(t, "deliver")
				for i := range 40 {
					shard := fmt.Sprint((first + i*step) % 300)
					small[shard] = cmp.Or(small[shard], newAgent())
					small[shard].now = large.now
					for _, a := range []*agent{small[shard], large} {
						if receipt := a.read(shard, a.now/8); deliver {
							a.deliver(receipt)
						}
					}
				}
			},
			"decide": func(t *rapid.T) {
				effect := rapid.SampledFrom([]event.Effect{event.Rejected, event.Rejected, event.Rejected, event.AcceptedOnly}).Draw(t, "effect")
				view := readgate.Position(rapid.Uint64Range(0, uint64(large.now)).Draw(t, "view"))
				each(func(a *agent) { a.decide(effect, view) })
			},
			"reload": func(t *rapid.T) {
				each(func(a *agent) {
					stored := wire.Marshal(&a.State)
					if a.State = (State{}); wire.Unmarshal(stored, &a.State) != nil {
						t.Fatal("the state does not decode")
					}
				})
			},
			"": func(t *rapid.T) {
				at := max(large.floor, large.now-min(large.now, 30))
				var want []Counted
				for _, shard := range slices.Sorted(maps.Keys(small)) {
					v, _ := small[shard].View(at)
					want = append(want, v.Reads...)
				}
				got, _ := large.View(at)
				same := func(a, b Counted) bool { return a.Subject == b.Subject && a.Version == b.Version && a.AsOf == b.AsOf }
				if !slices.EqualFunc(got.Reads, want, same) {
					t.Fatalf("got %v, want %v", got.Reads, want)
				}
				for p := range large.pages.all() {
					if len(p.records) > pageRecords+maxPerSubject {
						t.Fatalf("a page has %d records", len(p.records))
					}
				}
			},
		})
	})
}

// A join's copies come in order, and each replica of the session takes thousands at once.
func TestReadsThatComeInOrderTakeLittleMoreThanTheirRecords(t *testing.T) {
	const reads = 5000
	var s State
	records := make([]record, reads)
	for i := range records {
		records[i] = s.about(readgate.Subject{Name: fmt.Sprintf("%05d", i)}, recordOfCopy(2, 1, 1))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, r := range records {
		s.insert(r)
	}
	runtime.ReadMemStats(&after)
	if each, record := (after.TotalAlloc-before.TotalAlloc)/reads, reflect.TypeFor[record]().Size(); each > 2*uint64(record) {
		t.Errorf("a record of %d bytes takes %d", record, each)
	}
}

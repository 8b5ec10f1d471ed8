package session

import (
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

// head records a HEAD that has yet to be settled.
func (a *agent) head(shard string, version readgate.Position) {
	a.header.Barrier = a.now
	a.now++
	a.Read(&a.header, a.now, version, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: event.RequestID(a.now)}})
}

// Merged with a later read, a fetch would not belong to the commit that was
// validated against it, and the fetch after the rejection would not replace it.
func TestMergingKeepsAFetchApartFromHeadsThatCrossedItsCommit(t *testing.T) {
	const latest = 9
	for name, c := range map[string]struct {
		unsettled []readgate.Position // fetched first
		fetched   readgate.Position
		heads     []readgate.Position // while the commit is in flight
	}{
		"reads of one version go first": {nil, 1, slices.Repeat([]readgate.Position{latest}, maxPerSubject)},
		"the newer half is left alone":  {[]readgate.Position{1, 2, 3, 4, 5, 6}, 7, []readgate.Position{8, latest}},
	} {
		t.Run(name, func(t *testing.T) {
			if len(c.unsettled)+1+len(c.heads) <= maxPerSubject {
				t.Fatal("these reads are too few to be merged")
			}
			a := newAgent()
			a.now = latest
			for _, version := range c.unsettled {
				a.read("plan", version)
			}
			a.deliver(a.read("plan", c.fetched))
			arrived := a.now
			for _, version := range c.heads {
				a.head("plan", version)
			}
			a.decide(event.Rejected, arrived)
			a.deliver(a.read("plan", latest))

			var counted []readgate.Position
			for _, r := range a.view().Reads {
				counted = append(counted, r.Version)
			}
			if got, want := slices.Compact(counted), slices.Compact(c.heads); !slices.Equal(got, want) {
				t.Errorf("versions %v count, want %v", got, want)
			}
		})
	}
}

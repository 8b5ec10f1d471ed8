package sequencer

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

func TestACommitIsPlacedOnlyWhileItsTokenLasts(t *testing.T) {
	const termBegan, wallMillis = 100, 5000
	s := New(termBegan, NewWindows(4, termBegan), event.SentSets{})
	s.Open(event.Header{WallMillis: wallMillis}, threeNodes())
	order := func(c Commit) Result {
		c.Fenced, c.Key.AsOf = true, s.Position()
		return orderOne(t, s, &Op{Commit: &c, Events: []event.Event{{Kind: event.KindDecision}}})
	}
	revoked := order(Commit{Revokes: []Token{Token(id(1))}}).Position
	for name, c := range map[string]struct {
		right  Right
		status Status
		needs  readgate.Position
	}{
		"no token":                    {Right{}, Placed, 0},
		"the revoked token":           {Right{Check: Check{id(1), termBegan}}, Doubted, revoked},
		"another token":               {Right{Check: Check{id(2), termBegan}}, Placed, 0},
		"one from before the term":    {Right{Check: Check{id(2), termBegan - 1}}, Doubted, termBegan},
		"one that is about to expire": {Right{Check{id(2), termBegan}, wallMillis + 1}, Placed, 0},
		"one that has just expired":   {Right{Check{id(2), termBegan}, wallMillis}, Lapsed, 0},
	} {
		before := s.Position()
		if r := order(Commit{Right: c.right}); r.Status != c.status || r.Version != c.needs || (r.Position > before) != (c.status == Placed) {
			t.Errorf("%s got %+v", name, r)
		}
	}
}

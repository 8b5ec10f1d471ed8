package arrival

import "testing"

func TestOnlyAWideSpanIsInDoubt(t *testing.T) {
	first := Since(1)
	first.Reached(3)
	for name, test := range map[string]struct {
		end                  func(*Span)
		wide, vague, inDoubt bool
	}{
		"a quiet session":            {end: func(s *Span) { s.Confirm(9) }},
		"a barrier at its start":     {end: func(s *Span) { s.Bound(5, true) }},
		"a barrier before its start": {end: func(s *Span) { s.Bound(4, true) }},
		"an exact start":             {end: func(s *Span) { s.Bound(9, false) }, wide: true},
		"a vague start":              {end: func(s *Span) { s.Bound(9, true) }, wide: true, vague: true, inDoubt: true},
		"a retry":                    {end: func(s *Span) { s.Backdate(first); s.Bound(5, false) }, wide: true, inDoubt: true},
	} {
		s := Since(2)
		s.Reached(5)
		s.Reached(2) // older news changes nothing
		test.end(&s)
		if !s.Closed() || s.From() > s.To() || s.Wide() != test.wide || s.Vague() != test.vague || s.InDoubt() != test.inDoubt {
			t.Errorf("%s: %+v", name, s)
		}
	}
}

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestAClosedSpanCannotMove(t *testing.T) {
	for name, move := range map[string]func(*Span){
		"Reached":  func(s *Span) { s.Reached(7) },
		"Backdate": func(s *Span) { s.Backdate(Since(1)) },
		"Confirm":  func(s *Span) { s.Confirm(10) },
		"Bound":    func(s *Span) { s.Bound(10, false) },
	} {
		s := Since(2)
		s.Bound(9, false)
		if !panics(func() { move(&s) }) {
			t.Errorf("%s moved it: %+v", name, s)
		}
	}
}

package turns

import (
	"testing"
	"time"
)

func TestAWriterCannotSitOnItsTurn(t *testing.T) {
	s := newScript(t)
	s.timeout = 0 // so that every request is answered at once
	for range starvingLosses {
		s.pass(80 * time.Second)
		s.lose("sitter", "plan")
	}
	s.read("sitter", "plan")
	began := s.now
	for len(s.commit("quick", "plan").Reserved) > 0 {
		if s.pass(time.Second); s.now.Sub(began) > maxLease {
			t.Fatal("the turn has outlasted the longest lease")
		}
	}
	if refused := s.now.Sub(began); refused == 0 || refused >= time.Minute {
		t.Errorf("the other writer was refused for %v", refused)
	}
}

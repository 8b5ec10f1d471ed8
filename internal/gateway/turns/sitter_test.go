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

// starveSlowly has a session lose on the plan until its next read begins a turn alone.
func (s *script) starveSlowly(session string, think time.Duration) {
	s.timeout = 0
	for range starvingLosses {
		s.pass(think)
		s.lose(session, "plan")
	}
}

// reservedDuring returns how much of some time the plan is reserved.
func (s *script) reservedDuring(d time.Duration) (reserved time.Duration) {
	for range d / time.Second {
		if len(s.commit("quick", "plan").Reserved) > 0 {
			reserved += time.Second
		}
		s.pass(time.Second)
	}
	return reserved
}

func TestAWriterWhoKeepsOverrunningHasAThirdOfTheTime(t *testing.T) {
	const think, attempts = maxLease + 10*time.Second, 30
	s := newScript(t)
	s.starveSlowly("sitter", think)
	var reserved time.Duration
	for range attempts {
		s.read("sitter", "plan")
		reserved += s.reservedDuring(think)
		s.lose("sitter", "plan")
	}
	if reserved == 0 || reserved > attempts*think/3 {
		t.Errorf("the plan was reserved for %v of %v", reserved, attempts*think)
	}
}

func TestAnHonestSlowThinkersSecondTurnIsLongEnough(t *testing.T) {
	const think = 80 * time.Second
	s := newScript(t)
	s.starveSlowly("slow", think)
	for range 4 {
		if s.read("slow", "plan"); s.reservedDuring(think) == think {
			return
		}
		s.lose("slow", "plan")
	}
	t.Error("no turn lasted until it committed")
}

func TestATurnThatHeldUpALightWriteIsFollowedByNoneForAWhile(t *testing.T) {
	s := newScript(t)
	s.starveSlowly("first", 900*time.Millisecond)
	s.starveSlowly("second", 900*time.Millisecond)
	s.read("first", "plan")
	s.Handle(s.now, Request{Step: Committing, Session: "appender", Writes: []string{"plan"}, Light: true}, func(Answer) {})
	s.pass(time.Second)
	s.win("first", "plan")
	for _, want := range []bool{false, true} {
		if s.read("second", "plan"); (s.reservedDuring(recoveryFactor*time.Second) > 0) != want {
			t.Errorf("reserved: want %v", want)
		}
		s.lose("second", "plan")
	}
}

func TestHonestTurnsAloneMayComeInABunchButNotForEver(t *testing.T) {
	const think = 10 * time.Second
	s, now, turns := shard{think: think}, time.Now(), 0
	for ; !now.Before(s.recoversTil) && turns < 10*savedTurns; turns++ {
		now, s.outlasted = now.Add(think), true
		s.charge(now, think, false)
	}
	if rest := s.recoversTil.Sub(now); turns != savedTurns+1 || rest != recoveryFactor*think {
		t.Errorf("%d turns alone in a row, and then none for %v", turns, rest)
	}
}

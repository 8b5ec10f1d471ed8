package turns

import (
	"testing"
	"time"
)

// wait puts a patient request about the plan as a Client does: again, if the first answer is Pending.
func (s *script) wait(step Step, session, token string) (*reply, Request) {
	r := Request{Step: step, Session: session, Token: token, Timeout: 3 * time.Second, Extra: time.Hour, ID: 1, Reads: []string{"plan"}}
	if step == Lost {
		r.Writes, r.Reads, r.Thought = r.Reads, nil, 30*time.Second
	}
	got := s.put(r)
	if got.Pending {
		r.Resumed, r.Ticket = true, got.Ticket
		got = s.put(r)
	}
	return got, r
}

func (s *script) put(r Request) *reply {
	got := new(reply)
	s.Handle(s.now, r, func(a Answer) { got.Answer, got.times = a, got.times+1 })
	return got
}

// queue has a patient session lose, and then ask for the plan.
func (s *script) queue(session, token string) (*reply, Request) {
	s.wait(Lost, session, token)
	s.pass(2 * reviewEvery)
	return s.wait(Reading, session, token)
}

func TestAHangUpShortensTheHoldsOfItsToken(t *testing.T) {
	s := newScript(t)
	holder, _ := s.queue("holder", "")
	quitter, _ := s.queue("quitter", "hasty")
	sibling, _ := s.queue("sibling", "hasty")
	stranger, _ := s.queue("stranger", "calm")
	s.pass(10 * time.Second)
	s.want("+---", holder, quitter, sibling, stranger)
	s.put(Request{Step: Left, Session: "quitter", ID: 1})
	if s.want("++-", quitter, sibling, stranger); !quitter.Abandoned || sibling.Abandoned {
		t.Errorf("got %+v and %+v", quitter, sibling)
	}
	later, _ := s.queue("later", "hasty")
	s.pass(7 * time.Second)
	s.want("-", later)
	s.pass(2 * time.Second)
	s.want("+-", later, stranger)
	if s.pass(shortenedFor); len(s.shortened) > 0 {
		t.Errorf("still shortened: %v", s.shortened)
	}
}

func TestWithoutTokensAHangUpSpeaksOnlyForItsSession(t *testing.T) {
	s := newScript(t)
	s.queue("holder", "")
	s.queue("quitter", "")
	other, _ := s.queue("other", "")
	s.pass(5 * time.Second)
	s.put(Request{Step: Left, Session: "quitter", ID: 1})
	again, _ := s.wait(Reading, "quitter", "")
	s.want("-", again)
	s.pass(4 * time.Second)
	s.want("+-", again, other)
}

func TestANewKeeperRestoresTheOrderFromTickets(t *testing.T) {
	s := newScript(t)
	s.queue("holder", "")
	_, first := s.queue("first", "")
	_, second := s.queue("second", "")
	_, third := s.queue("third", "")
	s.Queues = NewQueues()
	replies := []*reply{s.put(third), s.put(second), s.put(first)}
	s.pass(time.Second)
	s.want("+--", replies...) // the plan was free
	s.win("third", "plan")
	s.want("+-+", replies...)
}

func TestAnOverdueWaiterIsStillOverdueForANewKeeper(t *testing.T) {
	s := newScript(t)
	s.queue("holder", "")
	_, old := s.queue("old", "")
	s.timeout = 0 // so that a commit is answered at once
	s.Queues, old.Waited = NewQueues(), (minPassed+1)*old.Ticket.Pace
	if s.put(old); s.reservedDuring(time.Second) == 0 {
		t.Error("its turn is left to chance")
	}
}

package replica

import (
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A StakeRequest asks what hangs on the delivery of a session's fetch.
type StakeRequest struct {
	Session   readgate.ID
	Subject   readgate.Subject
	RequestID event.RequestID
	// The fetch was recorded at position At. Decided is from its sequencer.Result.
	At, Decided readgate.Position
}

// Receipt returns that of the fetch.
func (q *StakeRequest) Receipt() *event.Receipt {
	return &event.Receipt{Subject: q.Subject, RequestID: q.RequestID}
}

// Stake returns a fetch's stake from any replica.
func (s *Store) Stake(ctx context.Context, request StakeRequest) (*session.Stake, error) {
	return ask[session.Stake](ctx, s, rpc.Stake, &stakeQuery{s.target(request.Session, request.Decided), request})
}

// raisesStakes reports whether an event may give later fetches something to replace or to prove. A broken
// answer may be a take-back, and a glimpse a refusal.
func raisesStakes(k event.Kind) bool {
	return k == event.KindDecision || k == event.KindBroken || k == event.KindGlimpse
}

// stake leaves the session's events in the backlog if the filters show that it has had none of those.
func (r *replica) stake(q *StakeRequest) (session.Stake, error) {
	id, stake := q.Session, session.Stake{Untried: true, Alone: true}
	err := r.with(func() {
		if r.expectSession(id); r.stored.mayHave(decisionOf(id)) || r.mayHaveDecision(id) || r.mayHaveRecord(id) || q.Subject.IsSearch() {
			s := r.session(id, false)
			defer r.keepOrUnload(id, s)
			stake = s.StakeOf(q.Receipt(), q.At)
		}
	})
	return stake, err
}

type stakeQuery struct {
	target
	StakeRequest
}

func (q *stakeQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.Array(q.Session[:])
	event.Subject(c, &q.Subject)
	q.RequestID.Fields(c)
	wire.Int(c, &q.At)
}

func (q *stakeQuery) answer(r *replica) (*session.Stake, error) {
	stake, err := r.stake(&q.StakeRequest)
	return &stake, err
}

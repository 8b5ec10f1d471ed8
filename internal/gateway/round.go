package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/trail"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
)

// A Round is reads, or a commit, that go to the sequencer together, and need no goroutine
// meanwhile. Each is begun, the round is submitted, and each is then finished.
// The zero value is empty and ready, and a round may be moved by assignment.
type Round struct {
	g            *Gateway // nil while it is empty
	ops          submit.Ops
	participants []participant
	sessions     []readgate.ID // of each of those
	scratch      readOp
	local        []*Reading // have yet to be looked up, and to become participants

	submitted time.Time
	Trip      trail.Trip // once it has been heard

	foresaw bool                // it may have asked whether its sessions are new
	asked   time.Time           // when it asked for content, or zero
	lacking []*content.Prefetch // what its reads lack, and has yet to be asked for
	fetched chan struct{}       // gets a token when a call for that ends
}

// A participant awaits the answer to its operation. It is a read, or else a commit.
type participant struct {
	reading *Reading
	commit  hearer
}

type hearer interface {
	hear(answer submit.Answer, err error, submitted time.Time)
}

func (r *Round) addRead(reading *Reading, guess *replica.Head) {
	r.g, r.participants = reading.g, append(r.participants, participant{reading: reading})
	r.sessions = append(r.sessions, reading.session)
	r.ops.Add(r.scratch.of(reading, guess))
}

// addLocal leaves the read of a local shard to lookUp.
func (r *Round) addLocal(reading *Reading) { r.local = append(r.local, reading) }

// lookUp gives those reads their request IDs, guesses and operations. It takes them together, so that their misses in the cache overlap.
// And their IDs then make one run of the sent set, where rounds that took turns would make one for each read.
func (r *Round) lookUp() {
	if len(r.local) == 0 {
		return
	}
	fetches := 0
	for _, reading := range r.local {
		if reading.g.Partitions.Bodies.ExpectChunk(reading.shard); reading.fetch {
			fetches++
		}
	}
	next := r.local[0].g.Sequencer.NewFetches(fetches)
	for _, reading := range r.local {
		if reading.fetch {
			reading.read.RequestID, next = next, next+1
		} else {
			reading.takeRequestID()
		}
		r.addRead(reading, new(reading.guessLocal()))
	}
	clear(r.local)
	r.local = r.local[:0]
}

// add puts an operation after all that have been begun.
func (r *Round) add(g *Gateway, session readgate.ID, m hearer, op *sequencer.Op) {
	r.lookUp()
	r.g, r.participants, r.sessions = g, append(r.participants, participant{commit: m}), append(r.sessions, session)
	r.ops.Add(op)
}

// buildTimeout is how long a round spends on building versions, which may take a disk.
// Reads that are left over build their own, side by side.
const buildTimeout = time.Millisecond

// Submit has the sequencer order whatever has been added since the last call.
// An urgent round has waited already, and does not wait for the node's next tick.
func (r *Round) Submit(ctx context.Context, urgent bool) {
	if r.seal() {
		_ = r.g.Sequencer.SubmitAll(ctx, &r.ops, urgent) // the operations keep the error
		r.Hear()
	}
}

// Start is Submit without the wait. It reports false if the round is empty. Otherwise the function then
// is called once, on any goroutine, and must not block. The round may be touched only after that, first by Hear.
func (r *Round) Start(ctx context.Context, urgent bool, then func()) bool {
	if !r.seal() {
		return false
	}
	r.g.Sequencer.Start(ctx, &r.ops, urgent, then)
	return true
}

// seal readies the round to be sent, and reports whether it has any operation.
func (r *Round) seal() bool {
	if r.lookUp(); len(r.participants) == 0 {
		return false
	}
	if r.foresaw = !r.g.Partitions.HoldsAll(); r.foresaw {
		r.g.sessions.Foresee(r.sessions)
	}
	if r.asked = r.prefetch(); r.foresaw && r.asked.IsZero() {
		r.g.cache.Prefetch(nil, nil)
	}
	r.submitted = time.Now()
	return true
}

// Hear gives the round's participants their answers, and empties it.
func (r *Round) Hear() {
	now := time.Now()
	if !r.asked.IsZero() {
		r.g.cache.NoteRound(now.Sub(r.asked))
	}
	for _, m := range r.participants { // the goroutine has woken on any core
		if m.reading != nil {
			prefetch.Object(m.reading)
		}
	}
	if len(r.sessions) > 1 {
		r.g.sessions.Expect(r.sessions)
	}
	err, took := r.ops.Err(), now.Sub(r.submitted)
	r.Trip = r.ops.Trip
	for i, m := range r.participants {
		answer, reading := r.ops.Answer(i), m.reading
		if reading == nil {
			m.commit.hear(answer, err, r.submitted)
			continue
		}
		if reading.take(&answer, err, r.submitted, took); r.foresaw && reading.needsStake() {
			reading.inquiry = r.g.cache.InquiryAbout(reading.session, r.tokens())
		}
		switch {
		case !reading.placed():
		case reading.remote:
			if reading.takeCached() {
				r.lacking = append(r.lacking, reading.wanted())
			}
		case !reading.hasVersion() && time.Since(now) < buildTimeout:
			reading.takeLocal(reading.result.Version)
		}
	}
	r.prefetch()
	clear(r.participants)
	r.participants, r.sessions = r.participants[:0], r.sessions[:0]
	r.ops.Reset()
}

// prefetch asks for the content that its reads lack. It returns the time, or zero if they lack none.
func (r *Round) prefetch() time.Time {
	if len(r.lacking) == 0 {
		return time.Time{}
	}
	r.g.cache.Prefetch(r.lacking, r.tokens())
	clear(r.lacking)
	r.lacking = r.lacking[:0]
	return time.Now()
}

func (r *Round) tokens() chan<- struct{} {
	if r.fetched == nil {
		r.fetched = make(chan struct{}, 1)
	}
	return r.fetched
}

// AwaitFetch returns when one more of the round's calls for content has ended, or sooner.
// Call it only if one of its reads is Fetching.
func (r *Round) AwaitFetch() { <-r.fetched }

// SetTick tells the gateway how often its node would gather a round, and returns how often it should.
func (g *Gateway) SetTick(tick time.Duration) time.Duration { return g.Sequencer.SetTick(tick) }

// Expect says that this tick has several urgent rounds, which should share a message.
func (g *Gateway) Expect(rounds int) { g.Sequencer.Expect(rounds) }

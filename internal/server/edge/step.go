package edge

import "readgate/internal/base/assert"

// A state says what a request is waiting for. It has no goroutine meanwhile.
type state uint8

// In these a request is in a batch, which has a queue for each. They are in the order of a request's life.
const (
	running   state = iota // nothing: a batch is serving it
	returning              // a batch, after a lobby
	joined                 // the start of the round that has its operation
	heard                  // that round's end, and then its turn to be finished
	fetching               // its content, from another node
	overdue                // the second record of the read that its answer shows
	recorded               // its turn to be written, after that
	written                // the announcement of that read
	answered               // its turn to be settled
	batchStates
)

// In these it is in none, and comes back through a lobby.
const (
	queued   = batchStates + iota // the admission of its work
	sleeping                      // a change of its session (waiting.go), or a guess at its shard's version
	refused                       // the end of admission.RefusalDelay, or of dismissalDelay
)

// A step is the rest of a handler that has stopped, so that its goroutine can serve other requests.
type step struct {
	state  state
	resume Handler
	cost   int    // of the work for which it is queued
	asleep func() // is called once a sleeping request has left its batch
}

// await has the request wait in a state, and a handler called after that.
func (s *step) await(in state, rest Handler) {
	assert.That(s.state == running, "a request has one next step")
	s.state, s.resume = in, rest
}

// queue is await for the admission of some work.
func (s *step) queue(cost int, rest Handler) {
	s.await(queued, rest)
	s.cost = cost
}

// take returns the rest of the handler, once the wait is over.
func (s *step) take() Handler {
	assert.That(s.resume != nil, "a request that is taken up has a next step")
	rest := s.resume
	*s = step{}
	return rest
}

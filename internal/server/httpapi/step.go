package httpapi

import (
	"readgate/internal/base/assert"
	"readgate/internal/server/api"
)

// A handler answers its request, or returns the problem that does, or sets the request's next step.
type handler func(*exchange) *api.Problem

// A step is the rest of a handler that has stopped, so that its goroutine can serve other requests.
type step struct {
	resume   handler // follows the batch's round, or a lobby
	admitted handler // follows the admission of work that has this cost
	cost     int
	soon     bool   // resume follows the parsing of the batch
	asleep   func() // is called once the request has left its batch, if it is to wait outside any
}

func (s *step) none() bool { return s.resume == nil && s.admitted == nil }

// then has a handler called when a batch next takes the request up.
func (s *step) then(rest handler) {
	assert.That(s.resume == nil, "a request has one next step")
	s.resume = rest
}

// afterParsing is then for a request that has nothing in the round yet, and will add it in time.
func (s *step) afterParsing(rest handler) {
	s.then(rest)
	s.soon = true
}

// sleep is then for a request that will enter a lobby by itself, but only after asleep has been called.
func (s *step) sleep(asleep func(), rest handler) {
	s.then(rest)
	s.asleep = asleep
}

func (s *step) takeAsleep() (asleep func()) {
	asleep, s.asleep = s.asleep, nil
	return asleep
}

func (s *step) takeResume() (rest handler) {
	assert.That(s.resume != nil, "a request that is taken up has a next step")
	rest, s.resume, s.soon = s.resume, nil, false
	return rest
}

// whenAdmitted has a handler called once the node has room for its work.
func (s *step) whenAdmitted(cost int, rest handler) {
	assert.That(s.none(), "a request queues for work before it joins a round")
	s.admitted, s.cost = rest, cost
}

func (s *step) takeAdmitted() (rest handler) {
	assert.That(s.admitted != nil, "a request leaves the queue for work once")
	rest, s.admitted = s.admitted, nil
	return rest
}

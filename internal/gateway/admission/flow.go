package admission

import "time"

const (
	// minSample is how long a queue must have been moving before its speed is known.
	// Until then it is a burst, and nobody is refused.
	minSample = 500 * time.Millisecond
	// maxSample is the length at which a sample is halved, so that the speed is a recent one.
	maxSample = 2 * time.Second
	// maxGap is the most that one standstill adds to a sample, besides the slowTime of a request. A longer
	// one is a failover or a pause, which says nothing of how fast the queue will move afterwards.
	maxGap = 100 * time.Millisecond
)

// slowTime returns how long work of a given cost takes on a busy node: 0.4 s for the largest shard.
func slowTime(cost int64) time.Duration { return time.Duration(cost) * 100 * time.Nanosecond }

// A flow is the cost of some waiting requests, and how fast they have moved since there were none.
type flow struct {
	queued int64
	moved  time.Time // when it last did, or else when it formed
	sample time.Duration
	served int64 // during the sample
}

func (b *flow) add(cost int64, now time.Time) {
	if b.queued == 0 {
		*b = flow{moved: now}
	}
	b.queued += cost
}

func (b *flow) serve(cost int64, now time.Time) {
	b.sample += min(now.Sub(b.moved), maxGap+slowTime(cost))
	b.served += cost
	b.moved = now
	if b.sample > maxSample {
		b.sample, b.served = b.sample/2, (b.served+1)/2
	}
}

func (b *flow) measured() bool { return b.sample >= minSample }

// timeFor returns how long it will take to serve a cost, or 0 if that is not known.
func (b *flow) timeFor(cost int64) time.Duration {
	if !b.measured() {
		return 0
	}
	return time.Duration(float64(b.sample) * float64(cost) / float64(b.served))
}

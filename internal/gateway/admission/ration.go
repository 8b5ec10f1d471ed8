package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// Requests may be late because something that all nodes share is full, such as the leader or the links. Each node then keeps
// only the work in progress that it can do in about twice their usual time, so that the queue stands at the gates.
//
// One node cannot measure that usual time meanwhile. If it alone holds work back, the others take its share, and its requests get
// no quicker. So all hold back together, by the time of day, in a lull at the end of each round. That needs no message.
// A node whose clock is wrong only holds less back. See journal/overload.md.

const (
	// In a lull the window is lullShare of its size.
	roundLength, lullLength, lullShare = 5 * time.Second, time.Second, 1.0 / 3
	// The window holds the work of aimFactor times the usual time and aimSlack, and minWindow more, which evens out the nodes' shares.
	aimFactor, aimSlack = 2.0, 10 * time.Millisecond
	// leastAim is the shortest aim. Less would make few more attempts pass, and a host that steals time can add that much to any request.
	leastAim = 60 * time.Millisecond
	// maxCut is the largest factor by which one sample cuts it.
	maxCut = 2.5
	// The rate is the best of recent samples, and fades by rateFade with each. Or a cut that only lowers it would lead to the next.
	rateFade = 0.9
	// A lull that cuts the time to under queuedBelow of the round's has met a queue, and may not have drained it.
	queuedBelow = 0.6
	// maxUsual is the most that is kept of the usual time through an outage.
	maxUsual = 120 * time.Millisecond
	// Load is not why requests are slow if they take vainFactor times the aim for vainSamples, though the window is within nearFactor of its goal.
	vainFactor, vainSamples, nearFactor = 1.5, 3, 1.25
	// A ration ends when no request has had to wait for rationLasts.
	rationLasts = 2 * time.Second
)

// A sample is what a window has measured since it was last set.
type sample struct {
	began      time.Time
	held, rate float64 // work in progress, and done in a second
	timed      float64 // seconds that requests took
	// These are of that time and the last sample's. Either may have had a stall, or only quick kinds of request.
	quicker, slower float64
	waiters         bool
	outage          bool // they took so long that it shows nothing
}

// A ration sets the window of a node whose requests have been late. Its pool's lock guards it, except for on.
type ration struct {
	on atomic.Bool
	// usual is the seconds that requests take with no queue, and rate the work that is done in one. Both are kept up while it is off.
	usual, rate float64

	size  float64
	round int64 // since 1970
	// The times of that round's samples, before its lull and in it. Their least would be that of a lucky moment.
	full, lulled mean
	lullBegan    bool    // a sample has been taken in it
	worst        float64 // seconds, since requests last became quicker
	vain         int     // samples in a row
	waited       time.Time
}

type mean struct{ sum, count float64 }

func (m *mean) add(x float64)  { m.sum, m.count = m.sum+x, m.count+1 }
func (m *mean) value() float64 { return m.sum / m.count }

func roundAt(t time.Time) (round int64, lull bool) {
	since := time.Duration(t.UnixNano())
	return int64(since / roundLength), since%roundLength >= roundLength-lullLength
}

// note takes a sample while the ration is off.
func (r *ration) note(s sample) {
	r.rate = max(s.rate, r.rate*rateFade)
	r.usual = max(min(s.slower, r.usual*leastDrift), time.Millisecond.Seconds())
}

// begin is told the window's size.
func (r *ration) begin(size float64, s sample) {
	r.size = min(size, s.held)
	r.round, _ = roundAt(time.Now().Add(lullLength)) // what is left of a lull is too little
	r.full, r.lulled, r.lullBegan, r.worst, r.vain, r.waited = mean{}, mean{}, false, 0, 0, time.Now()
	r.on.Store(true)
}

// next returns the window's size after a sample.
func (r *ration) next(s sample) float64 {
	round, lull := roundAt(time.Now())
	r.rate = max(s.rate, r.rate*rateFade)
	if r.count(s); round > r.round {
		r.endRound()
		r.round = round
	}
	if s.outage {
		r.usual = min(r.usual, maxUsual.Seconds())
	}
	r.resize(s)
	if !s.waiters {
		r.on.Store(time.Since(r.waited) < rationLasts)
		return r.size
	}
	if r.waited = time.Now(); lull {
		return r.size * lullShare
	}
	return r.size
}

// count adds a sample to its round. The first of a lull still has the requests that were let in before.
func (r *ration) count(s sample) {
	switch _, lulled := roundAt(s.began); {
	case s.outage:
	case !lulled:
		r.full.add(s.timed)
	case r.lullBegan:
		r.lulled.add(s.timed)
	default:
		r.lullBegan = true
	}
}

// endRound takes the lull's time for the usual one. But if that may hold a queue, a longer aim would only lengthen the next.
func (r *ration) endRound() {
	if r.full.count > 0 && r.lulled.count > 0 {
		took := r.lulled.value()
		isLoadless := took > vainFactor*r.aim() && took > r.full.value()/nearFactor
		if took < r.usual || took > queuedBelow*r.full.value() {
			r.usual = took
		}
		if isLoadless { // the cuts were in vain, as in resize
			r.size = r.goal()
		}
	}
	r.full, r.lulled, r.lullBegan = mean{}, mean{}, false
}

func (r *ration) aim() float64 { return max(leastAim.Seconds(), aimFactor*r.usual+aimSlack.Seconds()) }

func (r *ration) goal() float64 { return r.rate*r.aim() + minWindow }

func (r *ration) resize(s sample) {
	late := s.quicker > vainFactor*r.aim()
	if r.vain++; !late || s.outage || max(s.held, r.size) > nearFactor*r.goal() {
		r.vain = 0
	}
	if r.worst = max(r.worst, s.quicker); s.quicker < r.worst/nearFactor { // the cuts help
		r.worst, r.rate, r.vain = s.quicker, s.rate, 0
	}
	switch _, lulled := roundAt(s.began); {
	case r.vain >= vainSamples: // as with a slow disk
		r.usual = s.quicker
		r.size = r.goal()
	case late || !lulled:
		r.size = max(r.size/maxCut, min(r.goal(), math.Sqrt(r.size*r.goal())))
	}
}

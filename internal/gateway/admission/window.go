package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// quickWork is how much of a saturated node's time the window holds. With the overdraft a request takes two to four times
	// as long, and an attempt a fraction of a second.
	quickWork = 12 * time.Millisecond
	// Requests are late if they take slowFactor times as long as that,
	// and slowerFactor times as long as they have lately taken at best. That best goes up by leastDrift with each sample.
	slowFactor, slowerFactor, leastDrift = 8, 3, 1.002
	// drainTime is how long the smallest window takes to empty the queues behind it. What requests take then is their best.
	drainTime = 2 * time.Second
	// minWindow has room for the largest of the usual requests, and for 64 reads.
	minWindow = 256 << 10
	// lateFloor is the least for late requests. It leaves newcomers minWindow too, but takes away the overdraft.
	lateFloor = minWindow / overdraft
	// firstWindow keeps the agents that have waited through an outage from all beginning at once.
	firstWindow = 1 << 20

	// The work in progress is looked at whenever lookEvery has been done for each core, and the window is set anew after windowSample.
	lookEvery, windowSample = 256 << 10, 200 * time.Millisecond
	// For each sample the window may grow by growth, or take the root of its excess. The aim comes down by aimDecay.
	growth, shrinkPower, aimDecay = 1.25, 0.25, 0.99
)

// A window bounds the usual work in progress by the node's speed. The fixed limit is sized for a node that has its cores
// to itself, and may be a second's work for one that shares them. Reads would go stale while their attempts took many seconds.
//
// While the cores are saturated it aims at a short time, and if they fall idle with newcomers waiting, at a longer one.
//
// What is full may also be a link, a replica or the leader. Then only late requests show it, and left alone they would all miss their
// deadlines. So they shrink the window too. If the smallest makes them no quicker, as with a slow disk, their time becomes the usual one.
//
// Its pool's lock guards it, except for size and done.
type window struct {
	saturated  func() bool
	lookAfter  int64
	size       atomic.Int64
	done       striped
	aim, least float64       // seconds: of work in the window, and that requests have lately taken at best
	longest    float64       // seconds that requests may take, whatever that best
	takes      float64       // seconds that they took in the last sample
	atFloor    time.Duration // for which the size has been lateFloor

	// The sample.
	began                   time.Time
	doneBefore, held, looks int64
}

// Without Config.Saturated the window never binds.
func (w *window) init(cfg *Config) {
	w.lookAfter = lookEvery * int64(min(cfg.Cores, stripes))
	w.longest = cfg.MaxWait.Seconds()
	w.saturated, w.aim, w.least, w.began = cfg.Saturated, quickWork.Seconds(), math.Inf(1), time.Now()
	if w.size.Store(firstWindow); w.saturated == nil {
		w.size.Store(maxLightWorkInAll)
	}
}

// finish counts work that has been done, and reports whether it is time to look.
func (w *window) finish(s stripe, cost int64) bool {
	return w.saturated != nil && w.done.parts[s].Add(cost)%min(w.lookAfter, max(w.size.Load(), minWindow)) < cost
}

// look notes the work in progress, whether newcomers wait, and whether attempts that have begun are piling up.
// Those may have come from other nodes, which would let in more if this one only held them back.
func (w *window) look(held int64, shut, behind bool) {
	w.held, w.looks = w.held+held, w.looks+1
	sample := time.Since(w.began)
	if sample < windowSample || sample.Seconds() < min(w.takes, w.longest) { // or the last change would not show yet
		return
	}
	done, saturated := w.done.total(), w.saturated()
	rate, mean := float64(max(1, done-w.doneBefore))/sample.Seconds(), float64(w.held/w.looks)
	w.takes = mean / rate // by Little's law
	lateness := w.lateness(sample, shut && !saturated)
	switch {
	case !shut: // it rises by steps, since a node that has just started is slow for a moment
		w.aim = max(quickWork.Seconds(), min(w.least/2, w.aim*growth))
	case !saturated:
		w.aim = max(w.aim, min(w.takes, w.aim)*growth)
	default:
		w.aim = max(quickWork.Seconds(), w.aim*aimDecay)
	}
	size, floor := float64(w.size.Load()), int64(minWindow)
	// The constant part evens out the windows of nodes that share their cores.
	switch aimed := rate*w.aim + minWindow/4; {
	case saturated && !behind && (shut || lateness > 1) && (lateness <= 1 || aimed < mean/lateness):
		size = max(aimed, min(size, mean))
		size *= math.Pow(aimed/size, shrinkPower)
	case lateness > 1:
		size, floor = min(size, mean)/math.Sqrt(lateness), lateFloor
	default:
		size *= min(math.Pow(growth, float64(sample)/float64(windowSample)), 1/math.Sqrt(lateness))
	}
	w.size.Store(max(int64(min(size, maxLightWorkInAll)), floor))
	w.began, w.doneBefore, w.held, w.looks = time.Now(), done, 0, 0
}

// lateness returns how many times as long as they may the requests of a sample have taken.
func (w *window) lateness(sample time.Duration, holdsBack bool) float64 {
	if w.atFloor += sample; w.size.Load() > lateFloor || w.takes > w.longest { // an outage teaches nothing
		w.atFloor = 0
	} else if w.atFloor >= drainTime {
		w.least, w.atFloor = w.takes, 0
		w.size.Store(firstWindow)
	}
	if !holdsBack { // or it would learn the queue that it has made
		w.least *= leastDrift
	}
	w.least = max(min(w.takes, w.least), time.Millisecond.Seconds())
	return w.takes / min(max(slowFactor*quickWork.Seconds(), slowerFactor*w.least), w.longest)
}

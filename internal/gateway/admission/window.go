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
	// While no newcomer waits, a saturated node's window shrinks only if requests take slowFactor times as long as that,
	// and slowerFactor times as long as they have lately taken at best. That best goes up by leastDrift with each sample.
	slowFactor, slowerFactor, leastDrift = 8, 3, 1.002
	// While newcomers wait, that best is never seen, and may have been a queue's. So it comes down by leastDoubt, until it is tried again.
	leastDoubt = 0.9
	// lateAfter is how long requests may take in any case, while cores are idle. Stolen time and collections often make requests
	// take a quarter of that, and to hold them back then would only add the cost of refusals.
	lateAfter = 400 * time.Millisecond
	// Late requests cut the window by a factor of at least minCut. If they are not quicker by a factor of minGain once
	// the work in progress is down by one of trialCut, it is not what makes them slow.
	minCut, trialCut, minGain = 1.4, 2.5, 1.25
	// minWindow has room for the largest of the usual requests, and for 64 reads.
	minWindow = 256 << 10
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
// deadlines. So they shrink the window too. If that makes them no quicker, as with a slow disk, their time becomes the usual one.
//
// Its pool's lock guards it, except for size and done.
type window struct {
	saturated  func() bool
	lookAfter  int64
	size       atomic.Int64
	done       striped
	aim, least float64 // seconds: of work in the window, and that requests have lately taken at best
	longest    float64 // seconds that requests may take, whatever that best
	takes      float64 // seconds that they took in the last sample
	// trial has the work in progress and its seconds, from when requests became late. It is zero while they are not.
	trial struct{ held, takes float64 }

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
	return w.saturated != nil && w.done.parts[s].Add(cost)%min(w.lookAfter, w.size.Load()) < cost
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
	takes := mean / rate // by Little's law
	if w.least *= leastDrift; shut && !saturated && w.allowed() > lateAfter.Seconds() {
		w.least *= leastDoubt
	}
	w.least = max(min(takes, w.least), time.Millisecond.Seconds())
	switch {
	case !shut: // it rises by steps, since a node that has just started is slow for a moment
		w.aim = max(quickWork.Seconds(), min(w.least/2, w.aim*growth))
	case !saturated:
		w.aim = max(w.aim, min(takes, w.aim)*growth)
	default:
		w.aim = max(quickWork.Seconds(), w.aim*aimDecay)
	}
	size, lateness := float64(w.size.Load()), min(takes, w.takes)/w.allowed() // one sample may be a stall
	// The constant part evens out the windows of nodes that share their cores.
	switch aimed := rate*w.aim + minWindow/4; {
	case lateness > 1 && (!saturated || behind || aimed > mean/lateness):
		size = w.cut(min(size, mean)/max(minCut, math.Sqrt(lateness)), mean, takes)
	case saturated && !behind && (shut || takes > max(slowFactor*quickWork.Seconds(), slowerFactor*w.least)):
		size = max(aimed, min(size, mean))
		size *= math.Pow(aimed/size, shrinkPower)
	default:
		size *= min(math.Pow(growth, float64(sample)/float64(windowSample)), max(1, math.Sqrt(w.allowed()/takes)))
	}
	if lateness <= 1 {
		w.trial.held = 0
	}
	w.size.Store(max(int64(min(size, maxLightWorkInAll)), minWindow))
	w.began, w.doneBefore, w.held, w.looks, w.takes = time.Now(), done, 0, 0, takes
}

// allowed returns the seconds after which requests are late.
func (w *window) allowed() float64 {
	return min(max(lateAfter.Seconds(), slowerFactor*w.least), w.longest)
}

// cut returns the size for late requests, which is a smaller one unless that has been found not to help.
func (w *window) cut(smaller, held, takes float64) float64 {
	t := &w.trial
	switch over := held < t.held/trialCut || w.size.Load() == minWindow; {
	case takes > w.longest: // an outage teaches nothing
		t.held = 0
	case t.held == 0, over && takes < t.takes/minGain:
		t.held, t.takes = held, takes
	case over:
		w.least = takes
		return t.held
	}
	return smaller
}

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
	// lateAfter is how long requests may take in any case, while cores are idle. Stolen time and collections often make requests
	// take a quarter of that, and to hold them back then would only add the cost of refusals.
	lateAfter = 400 * time.Millisecond
	// lateCut is the least factor by which the window is cut while requests come near their deadlines.
	lateCut = 1.4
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
// deadlines. So a [sway] then takes the window over.
//
// Its pool's lock guards it, except for what is atomic, and done.
type window struct {
	saturated  func() bool
	lookAfter  int64
	size       atomic.Int64
	done       striped
	aim, least float64 // seconds: of work in the window, and that requests have lately taken at best
	longest    float64 // seconds that requests may take, whatever that best
	takes      float64 // seconds that they took in the last sample
	swaying    atomic.Bool
	sway       sway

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
	w.least = max(min(takes, w.least*leastDrift), time.Millisecond.Seconds())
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
	case w.swaying.Load():
		if min(takes, w.takes) > w.longest {
			w.sway.middle = max(min(w.sway.middle, mean)/lateCut, minWindow)
		}
		size = w.sway.size()
	case lateness > 1 && (!saturated || behind || aimed > mean/lateness):
		//sim:probe window began to sway
		w.sway = sway{middle: min(size, mean) / lateness / firstCut, half: halfAt(time.Now())}
		w.swaying.Store(true)
		size = w.sway.size()
	case saturated && !behind && (shut || takes > max(slowFactor*quickWork.Seconds(), slowerFactor*w.least)):
		size = max(aimed, min(size, mean))
		size *= math.Pow(aimed/size, shrinkPower)
	default:
		size *= min(math.Pow(growth, float64(sample)/float64(windowSample)), max(1, math.Sqrt(w.allowed()/takes)))
	}
	w.resize(size)
	w.began, w.doneBefore, w.held, w.looks, w.takes = time.Now(), done, 0, 0, takes
}

// allowed returns the seconds after which requests are late.
func (w *window) allowed() float64 {
	return min(max(lateAfter.Seconds(), slowerFactor*w.least), w.longest)
}

func (w *window) resize(size float64) {
	w.size.Store(max(int64(min(size, maxLightWorkInAll)), minWindow))
}

// follow is told of a request that began while the window swayed, and has ended; and of whether others wait.
func (w *window) follow(began time.Time, r role, waiters bool) {
	if !w.swaying.Load() {
		return
	}
	if !w.sway.note(began, r, waiters) { // there is room for all, so their time is the usual one
		w.least = w.takes
		w.swaying.Store(false)
	}
	w.resize(w.sway.size())
}

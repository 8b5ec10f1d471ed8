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
	// apartLateAfter takes its place on a large cluster's gateway that has over firstWindow in progress. What is full there is seldom
	// its own cores, and the leader does less the more it is given.
	apartLateAfter = 100 * time.Millisecond
	// minWindow has room for the largest of the usual requests, and for 64 reads.
	minWindow = 256 << 10
	// firstWindow keeps the agents that have waited through an outage from all beginning at once.
	firstWindow = 1 << 20
	// The window grows beyond freeWindow only as far as its work could be done in time. A flood then finds the gate within reach.
	freeWindow = 4 << 20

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
// deadlines. So a [ration] then takes the window over.
//
// Its pool's lock guards it, except for size, done and spent.
type window struct {
	saturated, apart func() bool // either may be nil
	lookAfter        int64
	size             atomic.Int64
	done             striped
	spent            striped // each cost that has been done, times the microseconds for which it was held
	aim, least       float64 // seconds: of work in the window, and that requests have lately taken at best
	longest          float64 // seconds that requests may take, whatever is usual
	timed            float64 // seconds that they took in the last sample
	ration           ration

	// The sample.
	began                                time.Time
	doneBefore, spentBefore, held, looks int64
}

// Without Config.Saturated the window never binds.
func (w *window) init(cfg *Config) {
	w.lookAfter = lookEvery * int64(min(cfg.Cores, stripes))
	w.apart, w.longest, w.ration.usual = cfg.Apart, cfg.MaxWait.Seconds(), math.Inf(1)
	w.saturated, w.aim, w.least, w.began = cfg.Saturated, quickWork.Seconds(), math.Inf(1), time.Now()
	if w.size.Store(firstWindow); w.saturated == nil {
		w.size.Store(maxLightWorkInAll)
	}
}

// finish counts work that has been done, and reports whether it is time to look.
func (w *window) finish(s stripe, cost int64, took time.Duration) bool {
	if w.saturated == nil {
		return false
	}
	w.spent.parts[s].Add(cost * took.Microseconds())
	// While requests are late, so little may be done that the window would not be set for seconds.
	return w.done.parts[s].Add(cost)%min(w.lookAfter, w.size.Load()) < cost || took > lateAfter
}

// look notes the work in progress, whether any requests wait, whether newcomers do, and whether attempts that have begun are piling up.
// Those may have come from other nodes, which would let in more if this one only held them back.
func (w *window) look(held int64, waiters, shut, behind bool) {
	w.held, w.looks = w.held+held, w.looks+1
	lasted := time.Since(w.began)
	if lasted < windowSample || lasted.Seconds() < min(w.timed, w.longest) { // or the last change would not show yet
		return
	}
	s, saturated := w.endSample(waiters), w.saturated()
	takes := s.held / s.rate // by Little's law
	w.least = max(min(takes, w.least*leastDrift), time.Millisecond.Seconds())
	switch {
	case !shut: // it rises by steps, since a node that has just started is slow for a moment
		w.aim = max(quickWork.Seconds(), min(w.least/2, w.aim*growth))
	case !saturated:
		w.aim = max(w.aim, min(takes, w.aim)*growth)
	default:
		w.aim = max(quickWork.Seconds(), w.aim*aimDecay)
	}
	// The constant part evens out the windows of nodes that share their cores.
	size, aimed := float64(w.size.Load()), s.rate*w.aim+minWindow/4
	if !w.ration.on.Load() {
		w.ration.note(s)
		if lateness := s.quicker / w.allowed(); w.lateApart(s) || lateness > 1 && (!saturated || behind || aimed > s.held/lateness) {
			w.ration.begin(size, s)
		}
	}
	switch {
	case w.ration.on.Load():
		size = w.ration.next(s)
	case saturated && !behind && (shut || takes > max(slowFactor*quickWork.Seconds(), slowerFactor*w.least)):
		size = max(aimed, min(size, s.held))
		size *= math.Pow(aimed/size, shrinkPower)
	default:
		grown := size * min(math.Pow(growth, float64(lasted)/float64(windowSample)), max(1, math.Sqrt(w.allowed()/takes)))
		size = min(grown, max(size, freeWindow, s.rate*w.allowed()))
	}
	w.size.Store(max(int64(min(size, maxLightWorkInAll)), minWindow))
}

// endSample begins the next one.
func (w *window) endSample(waiters bool) sample {
	done, spent := w.done.total(), w.spent.total()
	work := float64(max(1, done-w.doneBefore))
	timed := float64(spent-w.spentBefore) / work * time.Microsecond.Seconds()
	s := sample{
		began: w.began, held: float64(w.held / w.looks), timed: timed, rate: work / time.Since(w.began).Seconds(),
		quicker: min(timed, w.timed), slower: max(timed, w.timed), waiters: waiters, outage: timed > w.longest,
	}
	w.began, w.doneBefore, w.spentBefore, w.held, w.looks, w.timed = time.Now(), done, spent, 0, 0, timed
	return s
}

// allowed returns the seconds after which requests are late.
func (w *window) allowed() float64 {
	return min(max(lateAfter.Seconds(), slowerFactor*w.ration.usual), w.longest)
}

func (w *window) lateApart(s sample) bool {
	return s.held > firstWindow && s.quicker > max(apartLateAfter.Seconds(), slowerFactor*w.ration.usual) && w.apart != nil && w.apart()
}

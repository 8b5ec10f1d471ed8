package swarm

import (
	"math/rand/v2"
	"time"
)

// maxThinkShare of the time between a paced agent's attempts is thinking. The
// rest is for its commit.
const maxThinkShare = 0.75

// A pacer says when one agent acts.
//
// A paced agent follows a timetable that no answer can change. When slow answers
// put it behind, it skips nothing, and the delay is added to the wait of every
// request that was held up. Otherwise a stall would silence the very requests
// that should report it.
type pacer struct {
	swarm  *Swarm
	rng    *rand.Rand
	period time.Duration // mean time between attempts, or 0 if unpaced
	share  float64       // of a period that passes before the commit

	// An unpaced agent's mean pauses, before a commit and between tasks.
	thinking, resting time.Duration

	attemptDue, commitDue time.Duration // since the start of the run
	late                  time.Duration // how far behind its timetable the agent is
}

func newPacer(s *Swarm, g *Group, rng *rand.Rand) pacer {
	p := pacer{swarm: s, rng: rng, thinking: g.Think, resting: g.Rest}
	if g.scales() {
		p.thinking = time.Duration(float64(g.Think) / s.Workload.Load)
		p.resting = time.Duration(float64(g.Rest) / s.Workload.Load)
	}
	spread := min(p.thinking+p.resting, max(s.Workload.Warmup, time.Second))
	if g.Rate > 0 {
		periodSeconds := float64(g.Agents) / g.Rate
		p.share = min(g.Think.Seconds()/periodSeconds, maxThinkShare)
		p.period = time.Duration(periodSeconds / s.Workload.Load * float64(time.Second))
		spread = p.period
	}
	if g.Briefing > 0 { // forks are dear, so they take all of the warm-up that leaves time for one attempt
		spread = max(spread, s.Workload.Warmup-spread)
	}
	p.attemptDue = time.Duration(rng.Float64() * float64(max(spread, g.Ramp)))
	return p
}

// awaitAttempt waits until it is time to read, and reports whether the run is still on.
func (p *pacer) awaitAttempt() bool {
	due := p.attemptDue
	if p.period > 0 {
		gap := p.around(p.period)
		p.commitDue, p.attemptDue = due+time.Duration(float64(gap)*p.share), due+gap
	}
	return p.await(due)
}

// awaitCommit thinks, and reports whether the run is still on.
func (p *pacer) awaitCommit() bool {
	if p.period == 0 {
		p.commitDue = p.swarm.elapsed() + p.around(p.thinking)
	}
	return p.await(p.commitDue)
}

// rest puts off an unpaced agent's next task.
func (p *pacer) rest() {
	if p.period == 0 {
		p.attemptDue = p.swarm.elapsed() + p.around(p.resting)
	}
}

func (p *pacer) await(due time.Duration) bool {
	// Short naps notice an interrupt without a channel that all agents contend for.
	const maxNap = time.Second
	if p.period > 0 {
		p.late = max(p.swarm.elapsed()-due, 0)
	}
	for !p.swarm.over() {
		left := min(due, p.swarm.length()) - p.swarm.elapsed()
		if left <= 0 {
			return due < p.swarm.length()
		}
		time.Sleep(min(left, maxNap))
	}
	return false
}

// around draws a time from half of mean to one and a half times it.
func (p *pacer) around(mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (0.5 + p.rng.Float64()))
}

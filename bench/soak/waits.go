package main

import (
	"time"

	"readgate/internal/verify/swarm"
)

// The promised times, in milliseconds. The swarm counts a wait from when its timetable had the request due.
const (
	promisedReadP99   = 100
	promisedCommitP99 = 250
	promisedAnswer    = 4000
)

// minutes returns the load of each measured minute. The last may be short.
func (s *soak) minutes() (all []swarm.Summary) {
	agents := s.agents()
	for from := int(s.warmup / time.Second); from < len(agents.Tallies); from += 60 {
		all = append(all, agents.Between(from, min(from+60, len(agents.Tallies))))
	}
	return all
}

// judgeMinutes holds each minute to the timetable and the promised times. A whole run's figures would hide a bad one.
func (f *findings) judgeMinutes(minutes []swarm.Summary) {
	worst := func(figure func(*swarm.Summary) float64) (most float64, minute int) {
		for i := range minutes {
			if this := figure(&minutes[i]); i == 0 || this > most {
				most, minute = this, i+1
			}
		}
		return most, minute
	}
	missed, minute := worst(func(m *swarm.Summary) float64 { return 1 - m.AttemptsPerSecond/m.OfferedPerSecond })
	f.add(1-missed >= minOfferedShare, "the timetable: the worst minute, %d, made %.1f%% of its attempts, and must make %.0f%%",
		minute, 100*(1-missed), 100*minOfferedShare)
	within := func(what string, limit float64, figure func(*swarm.Summary) float64) {
		most, minute := worst(figure)
		f.add(most <= limit, "%s: %.0f ms in the worst minute, %d, of %.0f", what, most, minute, limit)
	}
	within("the reads' p99", promisedReadP99, func(m *swarm.Summary) float64 { return m.Read.P99Millis })
	within("the commits' p99", promisedCommitP99, func(m *swarm.Summary) float64 { return m.Commit.P99Millis })
	within("the longest wait", promisedAnswer, func(m *swarm.Summary) float64 { return max(m.Read.MaxMillis, m.Commit.MaxMillis) })
}

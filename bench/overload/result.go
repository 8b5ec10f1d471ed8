package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"readgate/internal/verify/swarm"
)

// The targets.
const (
	minShareOfCapacity                   = 0.8
	maxResidentShare                     = 1.1
	maxReadP99Millis, maxCommitP99Millis = 100, 250
	maxRefusalTime                       = 100 * time.Millisecond // at p99
	maxAnswerTime                        = 4 * time.Second
	recoveryTime                         = 2 * time.Second
)

// A result is what a trial saw.
type result struct {
	during, after *swarm.Report // of the bystanders
	flooded       *swarm.Report // nil without a flood
	capacity      float64
	answers       answers // to the load's own requests

	elections          int
	residentBytes      uint64
	diskBytesPerSecond float64 // of one node
}

// usefulRate returns the accepts a second, or the reads of agents that do nothing else.
func usefulRate(r *swarm.Report) float64 {
	if r.Total.AttemptsPerSecond == 0 {
		return r.Total.ReadsPerSecond
	}
	return r.Total.AcceptsPerSecond
}

func quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Round(time.Millisecond)
}

func (r *result) slowest() (slowest time.Duration) {
	for _, times := range r.answers {
		slowest = max(slowest, quantile(times, 1))
	}
	return slowest
}

func (r *result) violations() (n int) {
	for _, report := range []*swarm.Report{r.during, r.flooded} {
		if report != nil && report.Check != nil {
			n += report.Check.Violations
		}
	}
	return n
}

func (r *result) String() string {
	var text strings.Builder
	if r.flooded != nil {
		rate := usefulRate(r.flooded)
		fmt.Fprintf(&text, "%.0f/s of %.0f (%.0f%%), errors %v; ", rate, r.capacity, 100*rate/r.capacity, r.flooded.Total.Errors)
	}
	statuses := map[int]int{}
	for status, times := range r.answers {
		statuses[status] = len(times)
	}
	during, after := &r.during.Total, &r.after.Total
	fmt.Fprintf(&text, "bystanders' p99 %.0f/%.0f ms, errors %v, afterwards %.0f/%.0f ms; answers %v, slowest %v, refusals' p99 %v; %d elections; %d MiB resident; %.0f MiB/s of disk; %d violations",
		during.Read.P99Millis, during.Commit.P99Millis, during.Errors, after.Read.P99Millis, after.Commit.P99Millis,
		statuses, r.slowest(), quantile(r.answers[http.StatusTooManyRequests], 0.99),
		r.elections, r.residentBytes>>20, r.diskBytesPerSecond/(1<<20), r.violations())
	return text.String()
}

func undisturbed(s *swarm.Summary) bool {
	return s.AcceptsPerSecond > 0 && len(s.Errors) == 0 && s.Read.P99Millis <= maxReadP99Millis && s.Commit.P99Millis <= maxCommitP99Millis
}

// judge names the targets that the trial missed.
func (t *trial) judge() error {
	flood := t.flooded != nil
	var missed []string
	for target, met := range map[string]bool{
		"a checked history": t.during.Check != nil && (!flood || t.flooded.Check != nil) && t.violations() == 0,
		"share of capacity": !flood || usefulRate(t.flooded) >= minShareOfCapacity*t.capacity,
		"bystanders":        flood || undisturbed(&t.during.Total), // in a flood of their own holder, they wait like the rest
		"recovery":          undisturbed(&t.after.Total),
		"quick refusals":    flood || quantile(t.answers[http.StatusTooManyRequests], 0.99) <= maxRefusalTime, // newcomers wait until their deadlines
		"answers in time":   t.slowest() <= maxAnswerTime && len(t.answers[http.StatusServiceUnavailable]) == 0,
		"no election":       t.elections == 0,
		"memory":            float64(t.residentBytes) <= maxResidentShare*float64(t.memoryBytes),
	} {
		if !met {
			missed = append(missed, target)
		}
	}
	if missed == nil {
		return nil
	}
	slices.Sort(missed)
	return errors.New("missed: " + strings.Join(missed, ", "))
}

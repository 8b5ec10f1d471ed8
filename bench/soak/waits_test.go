package main

import (
	"slices"
	"strings"
	"testing"

	"readgate/internal/verify/swarm"
)

func TestOneBadMinuteFailsItsOwnFinding(t *testing.T) {
	for want, spoil := range map[string]func(*swarm.Summary){
		"the timetable":    func(m *swarm.Summary) { m.AttemptsPerSecond = 7700 },
		"the reads' p99":   func(m *swarm.Summary) { m.Read.P99Millis = 101 },
		"the commits' p99": func(m *swarm.Summary) { m.Commit.P99Millis = 251 },
		"the longest wait": func(m *swarm.Summary) { m.Commit.MaxMillis = 4001 },
	} {
		good := swarm.Waits{P99Millis: 100, MaxMillis: 4000}
		minutes := slices.Repeat([]swarm.Summary{{OfferedPerSecond: 8000, AttemptsPerSecond: 7900, Read: good, Commit: good}}, 60)
		spoil(&minutes[41])
		var f findings
		f.judgeMinutes(minutes)
		failed := slices.DeleteFunc(f.lines, func(line string) bool { return !strings.HasPrefix(line, "FAIL") })
		if len(failed) != 1 || !strings.HasPrefix(failed[0], "FAIL  "+want) || !strings.Contains(failed[0], "minute, 42,") {
			t.Errorf("want only %q to fail, in minute 42, got %q", want, failed)
		}
	}
}

package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// The second fetch crosses with the append, which therefore does not replace it (rule 5).
const overtakenByOwnAppend = `owner put plan 1 => accepted v1
	agent get plan => v1 1
	agent arrive append
	agent get plan => v1 1
	agent send doubted
	agent append plan ! arrival=append => accepted v2
	sleep 500ms
	`

func TestCommitInDoubtIsCheckedAgainstItsSessionsOwnWrite(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(overtakenByOwnAppend)
		got := s.Do("agent put notes x sent=doubted")
		knownbug.Open(s.t, "doubt-overlooks-own-write", got != "accepted v3", "the stale plan got %q", got)
	})
}

func TestReadThatItsSessionOvertookRejectsOtherCommits(t *testing.T) {
	for name, script := range map[string]string{
		"one that is not in doubt":    "agent put notes x => stale_read plan:v1>v2",
		"one that replaces the shard": "agent put plan x sent=doubted => stale_read plan:v1>v2",
		"one behind another's write": `owner get plan => v2 1!
			owner put plan 3               => accepted v3
			agent put notes x sent=doubted => stale_read plan:v1>v3`,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) { s.Run(overtakenByOwnAppend + script) })
		})
	}
}

// The append passes under rule 12 if it came before its sibling was decided, and under rule 5 if it came later.
func TestParallelAppendThatWaitedInASocketIsAccepted(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(`owner put plan 1 => accepted v1
			agent get plan => v1 1
			sleep 50ms
			agent send second
			agent append plan a => accepted v2
			sleep 150ms
			agent append plan b sent=second => accepted v3`)
	})
}

package node_test

import (
	"strings"
	"testing"

	"readgate/internal/node/nodetest"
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
	for name, script := range map[string]string{
		"the read still counts": overtakenByOwnAppend + `agent put notes x sent=doubted => stale_read plan:v1>v2
			agent get plan    => v2 1!
			agent put notes x => accepted v3`,
		"it appends to that shard": overtakenByOwnAppend + "agent append plan x sent=doubted => stale_read plan:v1>v2",
		"the read has been replaced since": overtakenByOwnAppend + `agent put out x => stale_read plan:v1>v2
			agent get plan                 => v2 1!
			agent put notes x sent=doubted => stale_read plan:v1>v2`,
		"in scope commit": strings.Replace(overtakenByOwnAppend, "arrival=append", "arrival=append scope=commit", 1) +
			"agent put notes x scope=commit sent=doubted => stale_read plan:v1>v2",
		"a later read was overtaken": `owner put plan 1 => accepted v1
			agent get plan => v1 1
			agent send doubted
			agent append plan a => accepted v2
			agent arrive append
			agent get plan                     => v2 1a
			agent append plan b arrival=append => accepted v3
			sleep 500ms
			agent put notes x sent=doubted => stale_read plan:v1>v3`,
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) { s.Run(script) })
		})
	}
}

// Its whole span is before the append was decided, so rule 12 holds though the append leaves a stale read.
func TestCommitThatSurelyArrivedBeforeItsSessionsWriteOverlooksIt(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(`owner put plan 1 => accepted v1
			agent get plan => v1 1
			agent arrive append
			agent get plan => v1 1
			agent arrive notes
			sleep 50ms
			agent append plan ! arrival=append => accepted v2
			sleep 500ms
			agent put notes x arrival=notes => accepted v3`)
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

// No fetch crosses with a write here, so each write ends the reads that it moves.
func TestCommitThatWaitedWhileItsSessionWroteAndFetchedInTurnIsAccepted(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(`owner put plan 1 => accepted v1
			agent get plan => v1 1
			sleep 50ms
			agent send late
			agent append plan a => accepted v2
			agent get plan      => v2 1a
			agent append plan b => accepted v3
			agent append plan c => accepted v4
			sleep 150ms
			agent append plan d sent=late => accepted v5`)
	})
}

const readInSections = `owner put plan #\sA\none\n#\sB\ntwo\n#\sC\nsix\n => accepted v1
	agent get plan?section:A => v1 # A\none\n
	agent get plan?section:B => v1 # B\ntwo\n
	agent get plan?section:C => v1 # C\nsix\n
	sleep 50ms
	`

// An edit of one section ends no read of another, and makes none stale either.
func TestEditsOfOtherSectionsWithinACommitsSpanAreExcused(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(readInSections + `agent send late
			agent edit plan one 1 => accepted v2
			agent edit plan two 2 => accepted v3
			agent edit plan 1 11  => accepted v4
			sleep 150ms
			agent edit plan six 6 sent=late => accepted v5
			owner get plan => v5 # A\n11\n# B\n2\n# C\n6\n`)
	})
}

func TestPartIsStaleIfAnyArrivalInTheSpanMakesItSo(t *testing.T) {
	const crossed = `agent arrive edit
		agent get plan?section:B => v1 # B\ntwo\n
		agent send doubted
		agent edit plan one 1 arrival=edit => accepted v2
		agent edit plan two 2 arrival=edit => accepted v3
		`
	for name, script := range map[string]string{
		"a fetch crossed the second write": crossed + `sleep 500ms
			agent edit plan six 6 sent=doubted => stale_read plan?section:B:v1>v3`,
		"that read has been replaced since": crossed + `agent put out x => stale_read plan?section:B:v1>v3
			agent get plan?section:B => v3 # B\n2\n
			sleep 500ms
			agent put notes x sent=doubted => stale_read plan?section:B:v1>v3`,
		"it replaces all that the first write left": `agent send doubted
			agent edit plan two 2       => accepted v2
			agent edit plan 2 2\nmore => accepted v3
			sleep 500ms
			agent edit plan #\sB\n2\n #\sB\nnew\n sent=doubted => stale_read plan?section:B:v1>v3`,
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) { s.Run(readInSections + script) })
		})
	}
}

package judge_test

import (
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
)

// These are the examples of docs/guarantees.md. Each line has some steps, and then the answer to the last. Any other commit must get 200.
func TestTheRulesExamples(t *testing.T) {
	for _, c := range []struct {
		rule   string
		scope  readgate.Scope
		script string
	}{
		{"1 an absence is a read", readgate.ScopeSession, `
			bob GET plan, ann PUT plan, bob PUT notes    => 409 stale_read: plan`},
		{"1 a refusal is a read", readgate.ScopeSession, `
			bob PUT budget                               => 409 unread_target: budget
			ann DELETE budget, bob PUT notes             => 409 stale_read: budget`},
		{"1 a refusal's read is only of what it told", readgate.ScopeSession, `
			bob PUT budget                               => 409 unread_target: budget
			ann PUT budget, bob PUT notes                => 200`},
		{"2 a read counts once it is recorded", readgate.ScopeSession, `
			bob GET-UNANSWERED budget, ann PUT budget
			bob PUT plan                                 => 409 stale_read: budget`},
		{"3 a read counts for every later commit", readgate.ScopeSession, `
			bob GET budget, ann PUT budget, bob PUT plan => 409 stale_read: budget
			bob PUT plan                                 => 409 stale_read: budget`},
		{"4 a fetch replaces a read only after a decision", readgate.ScopeSession, `
			bob GET budget, ann PUT budget, bob GET budget
			bob PUT plan                                 => 409 stale_read: budget
			bob GET budget, bob PUT plan                 => 200`},
		{"4 a HEAD replaces nothing", readgate.ScopeSession, `
			bob GET budget, ann PUT budget, bob PUT plan => 409 stale_read: budget
			bob HEAD budget, bob PUT plan                => 409 stale_read: budget`},
		{"4 a blind commit is no decision", readgate.ScopeSession, `
			bob GET budget, bob APPEND log, ann PUT budget, bob GET budget
			bob PUT plan                                 => 409 stale_read: budget`},
		{"5 an accepted write counts as a read", readgate.ScopeSession, `
			bob GET budget, bob PUT budget, bob PUT budget
			ann PUT plan                                 => 409 stale_read: budget`},
		{"5 a blind write does not", readgate.ScopeSession, `
			bob APPEND budget, bob PUT budget            => 409 unread_target: budget`},
		{"6 a write needs a fetch", readgate.ScopeSession, `
			bob HEAD budget, bob PUT budget              => 409 unread_target: budget
			bob GET budget, bob PUT budget, bob PUT plan => 200`},
		{"7 a reset ends all reads", readgate.ScopeSession, `
			bob GET budget, ann PUT budget, bob RESET
			bob PUT plan                                 => 200`},
		{"8 in scope session an accept ends no read", readgate.ScopeSession, `
			bob GET budget, bob PUT plan, ann PUT budget
			bob PUT notes                                => 409 stale_read: budget`},
		{"8 in scope commit it ends those that it was checked against", readgate.ScopeCommit, `
			bob GET budget, bob PUT plan, ann PUT budget
			bob PUT notes                                => 200`},
		{"9 a session whose reads are not known in full cannot commit", readgate.ScopeSession, `
			bob GET-MANY, bob GET budget, bob PUT plan   => session_pruned
			bob RESET, bob PUT plan                      => 200`},
		{"10 a listing goes stale only by another's create or delete", readgate.ScopeSession, `
			bob LIST, ann PUT budget, bob PUT notes      => 200
			ann PUT plan, bob PUT notes                  => 409 stale_read: the listing`},
		{"11 a commit arrives with its first byte", readgate.ScopeSession, `
			bob BEGINS, bob GET budget, bob PUT budget   => 409 unread_target: budget`},
		{"12 parallel appends pass", readgate.ScopeSession, `
			bob GET budget, bob BEGINS, bob APPEND budget
			bob APPEND budget                            => 200`},
		{"12 parallel replacements do not", readgate.ScopeSession, `
			bob GET budget, bob BEGINS, bob PUT budget
			bob PUT budget                               => 409 stale_read: budget`},
		{"12 a parallel write does not excuse another session's", readgate.ScopeSession, `
			bob GET budget, bob BEGINS, bob APPEND budget, ann GET budget, ann APPEND budget => 409 stale_read: budget
			ann GET budget, ann APPEND budget, bob APPEND budget                             => 409 stale_read: budget`},
	} {
		t.Run(c.rule, func(t *testing.T) {
			w := newWorld(cluster.Rules{Scope: c.scope})
			for line := range strings.Lines(strings.TrimSpace(c.script)) {
				steps, want, hasAnswer := strings.Cut(line, "=>")
				all := strings.Split(steps, ",")
				for i, step := range all {
					switch got := w.do(step); {
					case hasAnswer && i == len(all)-1:
						if got != strings.TrimSpace(want) {
							t.Fatalf("%s: got %q", strings.TrimSpace(line), got)
						}
					case got != "" && got != "200":
						t.Fatalf("%s: got %q", strings.TrimSpace(step), got)
					}
				}
			}
		})
	}
}

package mirror_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"readgate"
	"readgate/internal/cli/mirror"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/verify/knownbug"
)

// cutAtCommit makes a pass that is stopped before the answer to its commit.
func (s *site) cutAtCommit(applied bool) {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	_, err := s.try(ctx, s.through(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != operator.SyncCommitPath {
			return false
		}
		if applied {
			answer, err := s.alice.Open(s.Context(), r.Method, r.URL.Path, http.Header{operator.SyncOriginHeader: r.Header[operator.SyncOriginHeader]}, r.Body)
			if err != nil {
				s.Error(err)
			} else {
				answer.Body.Close()
			}
		}
		stop()
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	if err == nil {
		s.Fatal("the pass was not cut short")
	}
}

func TestAChangeWhoseAnswerIsLostIsSentOnce(t *testing.T) {
	for name, c := range map[string]struct {
		applied                   bool
		mine, agents, later, want string
	}{
		"a task is done":       {true, withTask, board + "T3\n", withTask, board + "T3\n"},
		"a task is removed":    {true, withTask, board, withTask, board},
		"and another edit":     {true, withTask, board, withTask + "T4\n", board + "T4\n"},
		"a shard is made anew": {true, none, board, none, board},
		"binary":               {true, "\x00", board, "\x00", board},
		"an edit never came":   {false, withTask, board + "T9\n", withTask, withTask + "T9\n"},
		"nor did a deletion":   {false, none, board, none, none},
	} {
		for _, imported := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := newSite(t)
				s.save("plan", plan)
				if s.save("board", board); imported {
					s.importAll()
				}
				if !imported || c.mine == none {
					s.sync()
				}
				s.save("board", c.mine)
				s.cutAtCommit(c.applied)
				if s.put("board", c.agents); c.later != c.mine {
					s.save("board", c.later)
				}
				s.sync()
				s.both("board", c.want)
			})
		}
	}
}

func TestALostAnswerWithNoHistoryIsAConflict(t *testing.T) {
	s := newSite(t)
	s.save("board", board)
	s.sync()
	s.save("board", withTask)
	s.cutAtCommit(true)
	s.put("board", board)
	s.alice = s.through(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == operator.SyncHistoryPath {
			_, _ = w.Write([]byte("{}"))
		}
		return r.URL.Path == operator.SyncHistoryPath
	})
	s.sync("conflict board")
	s.want("board", withTask, board)
}

func TestAChangeThatWasPlacedJustBeforeAKillComesOnce(t *testing.T) {
	s := newSite(t)
	s.save("board", board)
	s.sync()
	s.put("board", withTask)
	m, err := s.open(s.alice, func(mirror.Event) { runtime.Goexit() }) // the batch records no more
	s.must(err)
	s.must(m.Once(t.Context()))
	s.must(m.Close())
	s.both("board", withTask)
	s.write("board", board+"T3\n")
	s.sync("conflict board")
	s.want("board", board+"T3\n", withTask)
}

func TestAChangeThatWasNeverPlacedCastsNoDoubt(t *testing.T) {
	s := newSite(t)
	s.save("board", board)
	s.sync()
	s.put("board", withTask)
	s.save("plan", plan)
	s.cutAtCommit(false)
	s.save("board", board+"T4\n")
	s.sync()
	s.both("board", withTask+"T4\n")
}

func TestARefusedCommitCastsNoDoubt(t *testing.T) {
	s := newSite(t)
	s.save("plan", plan)
	s.sync()
	s.save("plan", retitle(plan))
	var raced atomic.Bool
	s.alice = s.through(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != operator.SyncCommitPath || raced.Swap(true) {
			return hasNoHistory(w, r)
		}
		s.put("plan", paid)
		w.WriteHeader(http.StatusPreconditionFailed) // release 9 does not merge
		_ = json.NewEncoder(w).Encode(api.Problemf(readgate.PreconditionFailed, "The shard has changed."))
		return true
	})
	s.sync()
	s.both("plan", retitle(paid))
}

// hasNoHistory answers a request for the history with nothing, which is what a node of release 9 tells.
func hasNoHistory(w http.ResponseWriter, r *http.Request) bool {
	if r.URL.Path == operator.SyncHistoryPath {
		_, _ = w.Write([]byte("{}"))
	}
	return r.URL.Path == operator.SyncHistoryPath
}

func TestAnUndoAfterALostAnswerIsAConflict(t *testing.T) {
	for _, hasHistory := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			s := newSite(t)
			s.save("board", board)
			s.sync()
			s.save("board", withTask)
			s.cutAtCommit(true)
			agents := strings.Replace(withTask, "T3\n", "T3\nT4\n", 1)
			s.put("board", agents)
			if s.save("board", board); !hasHistory {
				s.alice = s.through(hasNoHistory)
			}
			s.sync("conflict board")
			s.want("board", board, agents)
		})
	}
}

func TestARepeatedCommitIsAppliedOnce(t *testing.T) {
	s := newSite(t)
	s.save("board", board)
	s.sync()
	s.save("board", withTask)
	var repeated atomic.Bool
	direct := s.alice
	s.alice = s.through(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == operator.SyncCommitPath && !repeated.Swap(true) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			answer, err := direct.Open(s.Context(), r.Method, r.URL.Path, http.Header{operator.SyncOriginHeader: r.Header[operator.SyncOriginHeader]}, bytes.NewReader(body))
			if err != nil {
				s.Error(err)
			} else {
				answer.Body.Close()
			}
			s.put("board", board+"T3\n")
		}
		return false
	})
	s.sync()
	s.both("board", board+"T3\n")
}

func TestAnUndoAfterAKillIsNotDropped(t *testing.T) {
	s := newSite(t)
	s.save("board", board)
	s.sync()
	s.put("board", withTask)
	m, err := s.open(s.alice, func(mirror.Event) { runtime.Goexit() }) // the batch records no more
	s.must(err)
	s.must(m.Once(t.Context()))
	s.must(m.Close())
	s.both("board", withTask)
	s.write("board", board)
	_, err = s.try(t.Context(), s.alice)
	s.must(err)
	knownbug.Open(t, "sync-undo-after-kill-dropped", s.file("board") == board, "the removed task is back in the file")
}

func TestABusierDirectoryKeepsNoChangeOut(t *testing.T) {
	for _, holder := range []string{"alice", "bob"} {
		t.Run(holder, func(t *testing.T) {
			s := newSite(t)
			s.save("plan", plan)
			s.sync()
			busy := s.another()
			busy.alice = s.issue(access.Grant{Holder: holder, Write: []string{"docs/"}})
			busy.sync()
			s.save("plan", retitle(plan))
			troubles, err := s.try(t.Context(), s.through(func(_ http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == operator.SyncCommitPath { // the other directory wins every race
					now := busy.file("plan")
					if err := os.WriteFile(busy.path("plan"), fmt.Appendln([]byte(now), "note", len(now)), 0o666); err != nil {
						s.Error(err)
					}
					if troubles, err := busy.try(t.Context(), busy.alice); err != nil || len(troubles) > 0 {
						s.Errorf("the busy directory got %q and %v", troubles, err)
					}
				}
				return false
			}))
			s.must(err)
			if holder == "alice" {
				knownbug.Open(t, "sync-same-token-starves", len(troubles) == 0, "got the troubles %q", troubles)
				s.sync() // the other has paused
			} else if len(troubles) > 0 {
				t.Errorf("got the troubles %q", troubles)
			}
			s.both("plan", retitle(busy.file("plan")))
		})
	}
}

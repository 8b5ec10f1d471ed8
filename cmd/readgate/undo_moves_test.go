package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

const undoneTask = "Book the hall for Friday.\n"

var revertRogue = []string{"revert", "--session", "rogue", "--since", "1d"}

// commitAs has a session fetch some shards, and then commit some writes.
func commitAs(t *testing.T, session, writes string, fetched ...string) {
	t.Helper()
	base := os.Getenv("READGATE_URL") + "/s/" + session + "/v1/"
	for _, shard := range fetched {
		ask(http.MethodGet, base+"shards/"+shard, "")
	}
	expectAnswer(t, http.MethodPost, base+"commits", `{"writes": [`+writes+`]}`, http.StatusOK)
}

func moveAs(t *testing.T, session, from, to string) {
	t.Helper()
	commitAs(t, session, fmt.Sprintf(`{"shard": %q, "copy": %[2]q}, {"shard": %[2]q, "delete": true}`, to, from), from)
}

func expectShards(t *testing.T, want map[string]string) {
	t.Helper()
	for shard, pattern := range want {
		typeIn(t, "", pattern, "get", shard)
	}
}

func TestARevertLeavesACopyWhoseSourceCannotComeBack(t *testing.T) {
	for name, move := range map[string]func(*testing.T){
		"a copy, and then a delete": func(t *testing.T) {
			commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
			act(t, "rogue", "DELETE", "open", "")
		},
		"in one commit": func(t *testing.T) { moveAs(t, "rogue", "open", "doing") },
		"through another name": func(t *testing.T) {
			commitAs(t, "rogue", `{"shard": "tmp", "copy": "open"}`, "open")
			act(t, "rogue", "DELETE", "open", "")
			commitAs(t, "rogue", `{"shard": "doing", "copy": "tmp"}`, "tmp")
			act(t, "rogue", "DELETE", "tmp", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			serveInMemory(t, nil)
			typeIn(t, undoneTask, "", "put", "open")
			act(t, "rogue", "PUT", "early-junk", "Buy more paper clips.")
			move(t)
			act(t, "rogue", "PUT", "junk", "Buy yet more of them.")
			act(t, "bob", "PUT", "open", "Order the food.\n")
			typeIn(t, "", `doing [^\n]*LEAVE: it may have been moved from open.*Left 1 shard that may have the only copy`, revertRogue...)
			expectShards(t, map[string]string{"doing": "ook the hall", "early-junk": "was deleted", "junk": "was deleted"})
		})
	}
}

func TestARevertKeepsATaskThatWasTakenTwice(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, `{"task": "Find a venue",}`, "", "put", "open/venue.json")
	typeIn(t, "", "", "cluster", "set", "--valid", "open/")
	moveAs(t, "rogue", "open/venue.json", "doing/venue.json")
	commitAs(t, "rogue", `{"shard": "open/venue.json", "content": "{}"}, {"shard": "doing/venue.json", "delete": true}`)
	moveAs(t, "rogue", "open/venue.json", "doing/venue.json")
	typeIn(t, "", "Reverted 0 shards.*error: 1 shard could not", revertRogue...)
	expectShards(t, map[string]string{"doing/venue.json": `^\{\}$`})
}

func TestARevertReopensNoTaskThatAnotherHasGoneOnWith(t *testing.T) {
	for name, goOn := range map[string]func(*testing.T){
		"moved":   func(t *testing.T) { moveAs(t, "bob", "doing/pay", "done/pay") },
		"deleted": func(t *testing.T) { act(t, "bob", "DELETE", "doing/pay", "") },
		"changed": func(t *testing.T) { act(t, "bob", "PUT", "doing/pay", "Paid.") },
	} {
		for _, commits := range []int{1, 2} {
			t.Run(fmt.Sprint(name, commits), func(t *testing.T) {
				serveInMemory(t, nil)
				typeIn(t, undoneTask, "", "put", "open/pay")
				if commits == 1 {
					moveAs(t, "rogue", "open/pay", "doing/pay")
				} else {
					commitAs(t, "rogue", `{"shard": "doing/pay", "copy": "open/pay"}`, "open/pay")
					act(t, "rogue", "DELETE", "open/pay", "")
				}
				goOn(t)
				typeIn(t, "", `changed by bob.*open/pay [^\n]*LEAVE: it was moved.*Reverted 0 shards`, revertRogue...)
				expectShards(t, map[string]string{"open/pay": "was deleted"})
			})
		}
	}
}

func TestARevertBringsBackATaskWhoseCopyTheOperatorHasRemoved(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open/pay")
	moveAs(t, "rogue", "open/pay", "doing/pay")
	typeIn(t, "", "", "rm", "doing/pay")
	typeIn(t, "", "Reverted 1 shard", revertRogue...)
	expectShards(t, map[string]string{"open/pay": "Book the hall"})
}

func TestACopyAndTheDeleteOfItsSourceGoBackInOneCommitOrStay(t *testing.T) {
	for _, raced := range []bool{false, true} {
		t.Run(fmt.Sprint("raced=", raced), func(t *testing.T) {
			serveInMemory(t, nil)
			typeIn(t, "apples", "", "put", "x")
			typeIn(t, "pears", "", "put", "y")
			commitAs(t, "rogue", `{"shard": "y", "copy": "x"}`, "x", "y")
			act(t, "rogue", "DELETE", "x", "")
			root := rootCommand()
			root.SetArgs(revertRogue)
			root.SetIn(strings.NewReader(""))
			root.SetOut(&onWrite{first: func() {
				if raced {
					act(t, "bob", "PUT", "x", "plums")
				}
			}})
			must(t, root.ExecuteContext(t.Context()))
			if raced {
				expectShards(t, map[string]string{"x": "^plums$", "y": "^apples$"})
				return
			}
			expectShards(t, map[string]string{"x": "^apples$", "y": "^pears$"})
			if listed := typeIn(t, "", "", "changes", "--session", "(revert)", "--json"); strings.Count(listed, "position") != 1 {
				t.Errorf("the revert made these commits:\n%s", listed)
			}
		})
	}
}

// Shards with one text must not all be linked, or one that is left would hold the rest.
func TestEqualTasksAreLinkedInPairs(t *testing.T) {
	serveInMemory(t, nil)
	for _, task := range []string{"a", "b", "c"} {
		typeIn(t, undoneTask, "", "put", "open/"+task)
	}
	for _, task := range []string{"a", "b", "c"} {
		commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doing/%s", "copy": "open/%[1]s"}`, task), "open/"+task)
		act(t, "rogue", "DELETE", "open/"+task, "")
	}
	act(t, "bob", "PUT", "open/b", "Order the food.")
	typeIn(t, "", "Reverted 4 shards", revertRogue...)
	expectShards(t, map[string]string{"open/a": "Book", "open/c": "Book", "doing/a": "was deleted", "doing/b": "Book", "doing/c": "was deleted"})
}

func TestEveryCopyOfATaskIsLinkedToIt(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}, {"shard": "backup", "copy": "open"}`, "open")
	act(t, "rogue", "DELETE", "open", "")
	act(t, "bob", "PUT", "open", "Something else.")
	act(t, "bob", "DELETE", "backup", "")
	typeIn(t, "", "Reverted 0 shards", revertRogue...)
}

// during has the commands reach their node through a proxy, which calls a function before it passes each request on. That may answer it.
// It returns the arguments of a revert through it.
func during(t *testing.T, before func(w http.ResponseWriter, r *http.Request) (answered bool)) []string {
	node, err := url.Parse(os.Getenv("READGATE_URL"))
	must(t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(node) }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !before(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return slices.Concat(revertRogue, []string{"--url", server.URL})
}

func TestARevertReopensNoTaskThatIsFinishedWhileItPlans(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
	act(t, "rogue", "DELETE", "open", "")
	finish := sync.OnceFunc(func() { moveAs(t, "bob", "doing", "done") })
	typeIn(t, "", "Reverted 0 shards", during(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == operator.UndoPath && !r.URL.Query().Has("dry-run") {
			finish()
		}
		return false
	})...)
	expectShards(t, map[string]string{"open": "was deleted"})
}

func TestARevertAsksNothingOfANodeThatHasNoTrash(t *testing.T) {
	serveInMemory(t, nil)
	act(t, "rogue", "PUT", "junk", "x")
	typeIn(t, "", "^error: nothing was changed.*upgrade", during(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != operator.UndoPath || r.Method != http.MethodPut {
			return false
		}
		adminapi.WriteProblem(w, api.Problemf(api.NoRoute, "Nothing answers PUT at this path.")) // as version 8 does
		return true
	})...)
}

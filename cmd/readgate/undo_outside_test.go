package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
)

func formTask(id int) string {
	return fmt.Sprintf(`{"kind": "invoice", "team": "finance", "state": "open", "note": "pay this by the end of the month", "id": "%d"}`, id)
}

// mergeTasks has the rogue replace two tasks of one form with a batch on one line.
func mergeTasks(t *testing.T) {
	t.Helper()
	serveInMemory(t, nil)
	for _, id := range []int{71, 72} {
		typeIn(t, formTask(id), "", "put", fmt.Sprint("open/", id))
		act(t, "rogue", "DELETE", fmt.Sprint("open/", id), "")
	}
	act(t, "rogue", "PUT", "batch", "["+formTask(71)+", "+formTask(72)+"]")
}

func TestARevertKeepsEachOfSomeMergedTasks(t *testing.T) {
	for _, reused := range []string{"open/71", "open/72"} {
		t.Run(reused, func(t *testing.T) {
			mergeTasks(t)
			act(t, "bob", "PUT", reused, "Something else.")
			typeIn(t, "", "batch [^\n]*LEAVE: it may have been moved", revertRogue...)
			expectShards(t, map[string]string{"batch": "71.*72"})
		})
	}
}

func TestARevertReopensNoTaskOfAFinishedBatch(t *testing.T) {
	mergeTasks(t)
	moveAs(t, "bob", "batch", "done")
	typeIn(t, "", "Reverted 0 shards", revertRogue...)
}

func TestARevertKeepsACopyFromASourceThatTheSessionAlsoWrote(t *testing.T) {
	for _, wroteFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("first=", wroteFirst), func(t *testing.T) {
			serveInMemory(t, nil)
			if wroteFirst {
				act(t, "rogue", "PUT", "open", "Hello.\n")
				resetRogue(t)
			}
			act(t, "bob", "PUT", "open", undoneTask)
			commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
			act(t, "bob", "PUT", "open", "Order the food.\n")
			if resetRogue(t); !wroteFirst {
				act(t, "rogue", "PUT", "open", "Order no food.\n")
			}
			typeIn(t, "", "doing [^\n]*LEAVE: it may have been moved from open", revertRogue...)
			expectShards(t, map[string]string{"doing": "Book the hall", "open": "Order the food"})
		})
	}
}

func resetRogue(t *testing.T) {
	t.Helper()
	expectAnswer(t, http.MethodDelete, os.Getenv("READGATE_URL")+"/s/rogue/v1/session", "", http.StatusNoContent)
}

func TestARevertKeepsAPasteThatManyCommitsFollowed(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	act(t, "rogue", "PUT", "log", "# Log\n")
	commitAs(t, "rogue", fmt.Sprintf(`{"shard": "log", "append": %q}`, undoneTask), "open")
	resetRogue(t)
	for range 70 {
		commitAs(t, "rogue", `{"shard": "log", "append": "tick\n"}`, "log")
	}
	act(t, "bob", "DELETE", "open", "")
	typeIn(t, "", "moved from open.*Reverted 0 shards", revertRogue...)
}

func TestARevertKeepsACopyWhoseSourceGoesAfterItsPlan(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
	root := rootCommand()
	root.SetArgs(revertRogue)
	root.SetIn(strings.NewReader(""))
	root.SetOut(&onWrite{first: func() { act(t, "bob", "DELETE", "open", "") }})
	must(t, root.ExecuteContext(t.Context()))
	expectShards(t, map[string]string{"doing": "Book the hall"})
}

func TestARevertKeepsTextThatWasCutBeforeAnothersChange(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	act(t, "rogue", "PUT", "open", "")
	changed := act(t, "bob", "PUT", "open", "Order the food.\n")
	resetRogue(t)
	commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doing", "content": %q}`, undoneTask), "open")
	typeIn(t, "", "moved from open.*Reverted 0 shards", "revert", "--session", "rogue", "--since", changed)
}

func TestAShardIsNoSourceOfItsOwnText(t *testing.T) {
	serveInMemory(t, nil)
	act(t, "rogue", "PUT", "flag", "idle")
	busy := act(t, "rogue", "PUT", "flag", "busy")
	act(t, "rogue", "PUT", "flag", "idle")
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "rogue", "--since", busy)
	expectShards(t, map[string]string{"flag": "busy"})
}

func TestARevertCostsCommitsPlusReads(t *testing.T) {
	const reads, commits = 60, 60
	serveInMemory(t, nil)
	for i := range reads {
		act(t, "ann", "PUT", fmt.Sprint("docs/", i), "A text.")
		ask(http.MethodGet, fmt.Sprint(os.Getenv("READGATE_URL"), "/s/rogue/v1/shards/docs/", i), "")
	}
	for i := range commits {
		act(t, "rogue", "PUT", "progress", fmt.Sprint("step ", i, " is done"))
	}
	target, err := url.Parse(os.Getenv("READGATE_URL"))
	must(t, err)
	var sent atomic.Int64
	front := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) },
		ModifyResponse: func(answer *http.Response) error {
			whole, err := httputil.DumpResponse(answer, true)
			sent.Add(int64(strings.Count(string(whole), `"docs/`)))
			return err
		},
	})
	defer front.Close()
	t.Setenv("READGATE_URL", front.URL)
	typeIn(t, "", "Reverted 1 shard", revertRogue...)
	if got := sent.Load(); got < reads || got > 10*reads {
		t.Errorf("the node named %d shards %d times", reads, got)
	}
}

func TestARevertKeepsACopyThatWasMovedOnAfterAReset(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "tmp", "copy": "open"}`, "open")
	act(t, "bob", "DELETE", "open", "")
	resetRogue(t)
	moveAs(t, "rogue", "tmp", "doing")
	typeIn(t, "", "moved from open.*Reverted 0 shards", revertRogue...)
	expectShards(t, map[string]string{"doing": "Book the hall"})
}

func TestARevertKeepsACopiedShortLineThatAnotherHasCut(t *testing.T) {
	const rest = "- Book the band\n- Hire sixty chairs\n- Print the menus\n- Order the cake\n"
	for name, c := range map[string]struct{ others, copied, added string }{
		"with the whole list":         {rest, rest, ""},
		"by itself":                   {rest, "", ""},
		"another is added":            {rest, "", "- Call Bob\n"},
		"one that begins alike stays": {rest + "- Pay Cat\n", "", ""},
		"all begin alike":             {rest + "- Pay Cat\n", "", "- Pay Dan\n"},
	} {
		t.Run(name, func(t *testing.T) {
			serveInMemory(t, nil)
			typeIn(t, c.others+"- Pay Ann\n", "", "put", "todo")
			commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doing", "content": %q}`, "# Doing\n"+c.copied+"- Pay Ann\n"), "todo")
			act(t, "bob", "PUT", "todo", c.others+c.added)
			typeIn(t, "", "Reverted 0 shards", revertRogue...)
			expectShards(t, map[string]string{"doing": "Pay Ann"})
		})
	}
}

func TestARevertKeepsACopiedItemOfARenumberedList(t *testing.T) {
	serveInMemory(t, nil)
	const first = "1. Book the band\n2. Hire sixty chairs\n3. Print the menus\n4. Order the cake\n"
	typeIn(t, first+"5. Pay Ann\n6. Call Bob\n", "", "put", "todo")
	commitAs(t, "rogue", `{"shard": "doing", "content": "# Doing\n5. Pay Ann\n"}`, "todo")
	act(t, "bob", "PUT", "todo", first+"5. Call Bob\n")
	typeIn(t, "", "Reverted 0 shards", revertRogue...)
}

func TestAFieldThatIsSetAnewIsNoCopy(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, "status: done\n"+undoneTask, "", "put", "old")
	typeIn(t, "title: cake\nstatus: open\n", "", "put", "task")
	commitAs(t, "rogue", `{"shard": "task", "content": "title: cake\nstatus: done\n"}`, "old", "task")
	act(t, "bob", "DELETE", "old", "")
	typeIn(t, "", "Reverted 1 shard", revertRogue...)
}

func TestARevertKeepsACopyThatHasMovedBackToItsSource(t *testing.T) {
	serveInMemory(t, nil)
	typeIn(t, undoneTask, "", "put", "open")
	commitAs(t, "rogue", `{"shard": "doing", "copy": "open"}`, "open")
	act(t, "bob", "DELETE", "open", "")
	resetRogue(t)
	moveAs(t, "rogue", "doing", "open")
	typeIn(t, "", "", revertRogue...)
	expectShards(t, map[string]string{"open": "Book the hall"})
}

func TestAListOrALinkIsNoField(t *testing.T) {
	for had, copied := range map[string]string{"todo: Sweep\n": "todo: Pay Ann\ntodo: Call Bob\n", "https://a.test\n": "https://b.test\n"} {
		t.Run(had[:4], func(t *testing.T) {
			serveInMemory(t, nil)
			const rest = undoneTask + "\nHire sixty chairs, and have them brought in the morning.\nPrint the menus on the thick paper.\n"
			typeIn(t, rest+copied, "", "put", "list")
			typeIn(t, had, "", "put", "doing")
			commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doing", "content": %q}`, copied), "list", "doing")
			act(t, "bob", "PUT", "list", rest)
			typeIn(t, "", "Reverted 0 shards", revertRogue...)
		})
	}
}

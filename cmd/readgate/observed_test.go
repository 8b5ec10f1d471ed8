package main

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
)

// staleCommit has a session commit after a shard that it read has changed, and returns the answer.
func staleCommit(t *testing.T, base, session string) (int, string) {
	t.Helper()
	ask(http.MethodGet, base+"/s/"+session+"/v1/shards/budget", "")
	typeIn(t, "300", `^\d+\n$`, "put", "budget", "--force")
	return ask(http.MethodPut, base+"/s/"+session+"/v1/shards/plans/"+session, "spend 900")
}

func TestAnOperatorObservesAndThenEnforces(t *testing.T) {
	url := upAlone(t, "--observe")
	typeIn(t, "", "^OBSERVE MODE: stale commits are applied", "cluster", "status")
	typeIn(t, "", "No commit has been observed", "observed")
	status, body := staleCommit(t, url, "ann")
	answer := regexp.MustCompile(`^{"position":\d+,"observed":{"would_be":"stale_read","stale":\[{"shard":"budget","read":0,"current":\d+,"by":"\(put\)"}\]}}\n$`)
	if status != http.StatusOK || !answer.MatchString(body) {
		t.Errorf("a stale commit got %d %s", status, body)
	}
	second, err := http.Post(url+"/s/ann/v1/shards/notes", "text/plain", strings.NewReader("x"))
	must(t, err)
	must(t, second.Body.Close())
	if got := second.Header.Get("Readgate-Observed"); got != "stale_read" {
		t.Errorf("the header says %q", got)
	}
	const report = `Observed 2 commits.*session +2 of 2 \(100.0%\) +2 +0 +0 +1\ncommit +1 of 2 \(50.0%\) +1 +0 +0 +1\n.*ann +2, last stale_read of budget, changed by \(put\) +1, last`
	typeIn(t, "", report+`.*WHAT WOULD HELP\nbudget +2 +2 +too few to tell`, "observed")
	typeIn(t, "", `"scope_commit":{"commits":2,"stale_read":1`, "observed", "--json")

	typeIn(t, "", "observe is now false", "cluster", "set", "--observe=false")
	typeIn(t, "", "^Serving", "cluster", "status")
	if status, body := staleCommit(t, url, "bob"); status != http.StatusConflict {
		t.Errorf("once enforced, a stale commit got %d %s", status, body)
	}
	typeIn(t, "", report, "observed")
}

func TestOnlyTheTokenThatIsObservedIsSpared(t *testing.T) {
	url := upAlone(t)
	issue := func(args ...string) string {
		lines := strings.Split(typeIn(t, "", "Issued", append([]string{"token", "issue", "--write", "/"}, args...)...), "\n")
		return url + "/t/" + lines[len(lines)-1]
	}
	trial, enforced := issue("trial", "--observe", "--read-scope", "commit"), issue("enforced")
	typeIn(t, "", "trial .*observe", "token", "list")
	typeIn(t, "", "^OBSERVE MODE for the tokens of trial:", "cluster", "status")
	if status, body := staleCommit(t, trial, "ann"); status != http.StatusOK || !strings.Contains(body, `"would_be":"stale_read"`) {
		t.Errorf("the observed token got %d %s", status, body)
	}
	if status, body := staleCommit(t, enforced, "bob"); status != http.StatusConflict {
		t.Errorf("the other token got %d %s", status, body)
	}
	typeIn(t, "", `session +unknown.*commit +1 of 1.*trial/ann.*cannot be judged for 1 commit`, "observed")

	const call = `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"write","arguments":{"shard":"budget","content":"0"}}}`
	if status, body := ask(http.MethodPost, trial+"/s/cy/mcp", call); !strings.Contains(body, `would_be\":\"unread_target`) {
		t.Errorf("over MCP it got %d %s", status, body)
	}
}

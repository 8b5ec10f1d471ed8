package dashboard_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

// await asks for an operator's path until its answer has some texts.
func (s *site) await(path string, texts ...string) {
	s.t.Helper()
	for began := time.Now(); len(texts) > 0; time.Sleep(20 * time.Millisecond) {
		if _, body := s.do(200, "GET", "/t/"+adminToken+path, ""); strings.Contains(body, texts[0]) {
			texts = texts[1:]
		} else if time.Since(began) > time.Minute {
			s.t.Fatalf("%s never had %s, but: %s", path, texts[0], body)
		}
	}
}

func TestWasteIsAddedUpOverNodesAndProtocols(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	one, other, watched := serve(t, c.Nodes[0]), serve(t, c.Nodes[1]), serve(t, c.Nodes[2])
	one.do(200, "PATCH", "/t/"+adminToken+"/v1/admin/settings", `{"turns": "false"}`)
	lose := func(round string, status int) {
		one.as("first"+round, 200, "PUT", round+"log", "a\n")
		for _, loser := range []string{"put", "append", "mcp"} {
			one.as(loser+round, 200, "GET", round+"log", "")
		}
		one.as("first"+round, 200, "PUT", round+"log", "a\nb\n")
		one.as("put"+round, status, "PUT", round+"log", "a\nc\n")
		other.do(status, "POST", "/t/"+adminToken+"/s/append"+round+"/v1/commits", `{"writes": [{"shard": "`+round+`log", "append": "d\n"}]}`)
		const call = `{"id": %d, "method": "tools/call", "params": {"name": %q, "arguments": {"shard": "%slog", %s}}}`
		other.do(200, "POST", "/t/"+adminToken+"/s/mcp"+round+"/mcp", fmt.Sprintf("["+call+","+call+"]",
			1, "append", round, `"append": "e\n"`, 2, "write", round, `"content": 5`))
	}
	const advice = "3 of 3 sampled losers only appended"
	lose("", 409)
	watched.await("/dashboard/overview?seconds=1", `"waste":{"wasted":3,"shards":[{"name":"log","wasted":3,"alone":3,`, advice)

	one.do(200, "PATCH", "/t/"+adminToken+"/v1/admin/settings", `{"observe": "true"}`)
	lose("observed-", 200)
	watched.await("/v1/admin/observed", `"waste":{"wasted":3,"shards":[{"name":"observed-log","wasted":3,`, advice)
}

func TestAnAdvisedCommandNamesThePagesNode(t *testing.T) {
	b, s := visit(t)
	s.as("ann", 200, "PUT", "log", "a\n")
	for _, loser := range []string{"bob", "cat", "dan"} {
		s.as(loser, 200, "GET", "log", "")
	}
	s.as("ann", 200, "PUT", "log", "a\nb\n")
	for _, loser := range []string{"bob", "cat", "dan"} {
		s.as(loser, 409, "PUT", "log", "a\nc\n")
	}
	b.await("commands", "readgate cluster set")
	if got := b.eval(`document.querySelector("#commands pre").textContent`); got != "readgate cluster set --merge 'log=log' --url 'http://"+s.host+"'" {
		t.Errorf("the command is %s", got)
	}
}

func TestALookupFindsAShardsAdviceAndACommitByItsNumber(t *testing.T) {
	b, s := visit(t)
	s.as("ann", 200, "PUT", "log", "a\n")
	for _, loser := range []string{"bob", "cat", "dan"} {
		s.as(loser, 200, "GET", "log", "")
	}
	_, answer := s.do(200, "PUT", "/t/"+adminToken+"/s/ann/v1/shards/log", "a\nb\n")
	for _, loser := range []string{"bob", "cat", "dan"} {
		s.as(loser, 409, "PUT", "log", "a\nc\n")
	}
	b.await("commands", "--merge 'log=log'", "3 to 3 of 3")
	b.await("holders", "admin", "60%") // with the two accepts before its first loss
	b.lookUp("find=log", "Its wasted attempts", "only appended", "--merge 'log=log'")
	b.lookUp("find="+regexp.MustCompile(`\d+`).FindString(answer), "What it wrote", "admin/ann")
	b.eval(`document.getElementById("lookup").close()`)
	b.awaitTrue(`location.hash === "#none" && document.activeElement.id === "search-text"`)
}

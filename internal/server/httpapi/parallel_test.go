package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/server/httpapi"
)

// No stall can put these commits in doubt. Each begins with one packet on a new connection, which dates it exactly.
// Its right to write comes from a write, of which no word can be late. And a session has only two, so that neither's
// reads can have been forgotten.
func TestParallelCommitsOnRealSocketsAreBothAccepted(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const sessions = 6
	for name, send := range map[string]func(line, first, second string) (answer, answer){
		"one within the other": func(line, first, second string) (answer, answer) {
			finish := s.begin(line, second)
			return s.dial(head(line, fmt.Sprint("Content-Length: ", len(first))) + first).answer(), finish()
		},
		"both at once": func(line, first, second string) (answer, answer) {
			one := s.dial(head(line, fmt.Sprint("Content-Length: ", len(first))) + first)
			other := s.dial(head(line, fmt.Sprint("Content-Length: ", len(second))) + second)
			return one.answer(), other.answer()
		},
	} {
		for i := range sessions {
			session := fmt.Sprint(strings.Fields(name)[0], i)
			for _, shard := range []string{"a", "b", "log"} {
				s.dial(put("/s/"+session+"/v1/shards/"+session+"/"+shard, "")).answer().ok()
			}
			appendTo := func(shard string) string {
				return fmt.Sprintf(`{"writes": [{"shard": "%s/%s", "append": "x"}, {"shard": "%[1]s/log", "append": "x"}]}`, session, shard)
			}
			first, second := send("POST /s/"+session+"/v1/commits", appendTo("a"), appendTo("b"))
			first.ok()
			second.ok()
			for shard, want := range map[string]string{"a": "x", "b": "x", "log": "xx"} {
				equal(t, name+": "+shard, s.do("GET", "/s/eve/v1/shards/"+session+"/"+shard, "").ok().body, want)
			}
		}
	}
}

package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
)

func TestTheOnlyLineOfJSONLinesIsOneEntry(t *testing.T) {
	const open = `{"id":"T1","status":"open","owner":null}` + "\n"
	playDeclared(t, 3, func(s *stage) {
		for i, c := range []struct {
			shard, contentType string
			want               readgate.Verdict
		}{
			{"ids/a.jsonl", "", readgate.StaleRead},
			{"ids/a.NDJSON", "text/plain", readgate.StaleRead},
			{"ids/queue", "application/x-ndjson; charset=utf-8", readgate.StaleRead},
			{"ids/a.json", "application/json", readgate.Accepted},
		} {
			ann, bob := s.plainAgent(fmt.Sprint("ann", i), 0), s.plainAgent(fmt.Sprint("bob", i), 1)
			ann.mustPut(c.shard, open, readgate.Accepted)
			bob.get(c.shard)
			ann.mustPut(c.shard, strings.Replace(open, "open", "cancelled", 1), readgate.Accepted)
			claim := func(text string) readgate.Verdict {
				return bob.commit(readgate.Write{Shard: c.shard, ContentType: c.contentType, Content: []byte(strings.Replace(text, "null", `"bob"`, 1))}).Verdict
			}
			if got := claim(open); got != c.want {
				s.t.Errorf("a claim of the cancelled task in %s got %v", c.shard, got)
			} else if got != readgate.Accepted && claim(bob.get(c.shard)) != readgate.Accepted {
				s.t.Errorf("a fresh PUT of %s was rejected", c.shard)
			}
		}
	})
}

func TestARespelledMarkIsNeverStored(t *testing.T) {
	for name, c := range map[string]struct {
		deal, stored string
		respell      *strings.Replacer
	}{
		"a table without padding": {"| open |=>| offered * |", "| a | open |\n| b | open |\n", strings.NewReplacer("| ", "|", " |", "|")},
		"JSON's escapes":          {"open=><offered *>", `[{"id":1,"is":"open"},{"id":2,"is":"open"}]`, strings.NewReplacer("<", `\u003c`, ">", `\u003e`)},
		"YAML without quotes":     {`"open"=>"offered *"`, "- a: \"open\"\n- b: \"open\"\n", strings.NewReplacer(`"`, "")},
	} {
		t.Run(name, func(t *testing.T) {
			playDeclared(t, 1, func(s *stage) {
				_, err := s.Nodes[0].Choose(s.t.Context(), cluster.Choices{cluster.Deal: "deal/=" + c.deal})
				s.must(err)
				time.Sleep(time.Second)
				s.plainAgent("creator", 0).mustPut("deal/a", c.stored, readgate.Accepted)
				s.plainAgent("ann", 0).read(gateway.ReadRequest{Shard: "deal/a", Dealt: true})
				bob := s.plainAgent("bob", 0)
				shown := bob.read(gateway.ReadRequest{Shard: "deal/a", Dealt: true})
				write := readgate.Write{Shard: "deal/a", Content: []byte(c.respell.Replace(shown))}
				_, err = bob.gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Writes: []readgate.Write{write}})
				if !strings.Contains(shown, "offered") || err == nil || !strings.Contains(err.Error(), "on offer") || s.stored("deal/a") != c.stored {
					s.t.Errorf("the PUT of %q gave %v, and left %q", write.Content, err, s.stored("deal/a"))
				}
				bob.mustPut("deal/a", c.respell.Replace(c.stored), readgate.Accepted)
			})
		})
	}
}

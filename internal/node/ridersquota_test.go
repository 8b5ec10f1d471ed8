package node_test

import (
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

func TestARiderIsHeldToWhatItAddsToAFolder(t *testing.T) {
	const limit = 200 << 10
	quota := func(s *cluster.Settings) { s.Rules.Quotas = "q/=200KiB" }
	for name, c := range map[string]struct{ content, contentType, script string }{
		"a conversion that is too large": {strings.Repeat("\xe9", 190_000), "text/plain; charset=iso-8859-1", "ann append q/x € => over_quota"},
		"a conversion that fits":         {strings.Repeat("e", 190_000) + "\xe9", "text/plain; charset=iso-8859-1", "ann append q/x € => accepted v1"},
		"digits": {
			`{"n":1,"s":"` + strings.Repeat("e", limit-len(`{"n":1,"s":""}`)) + `"}`, "application/json",
			"ann add q/x /n 8 key=k => accepted v1\nbob add q/x /n 1 key=k => over_quota",
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Found: quota}, func(s *stage) {
				write := readgate.Write{Shard: "q/x", Content: []byte(c.content), ContentType: c.contentType}
				if _, err := s.Nodes[0].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "owner", Writes: []readgate.Write{write}}); err != nil {
					s.t.Fatal(err)
				}
				s.Run(c.script)
			})
		})
	}
}

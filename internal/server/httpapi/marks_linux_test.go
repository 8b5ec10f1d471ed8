package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// Only a PUT with a digest can rest on marks from before its arrival.

// awaitMarks returns once a node has a tally from after all that has happened so far.
func awaitMarks(s *site, g *gateway.Gateway) {
	spared := func() int64 {
		calls := gateway.RollCallsOf(g)
		return calls.Some + calls.Self + calls.Nobody
	}
	for before, think := spared(), 100*time.Millisecond; spared() == before; think = min(2*think, time.Second) {
		s.do("GET", "/s/busy/v1/shards/scratch", "")
		time.Sleep(think)
		s.do("PUT", "/s/busy/v1/shards/scratch", "x", "Content-MD5: ndTkYSaMgDT1yFZOFVxnpg==")
	}
}

// In each case the node cannot see the key of a first copy while its mark is made, and can just before the retry comes to another node.
// A slow machine only makes that node count as missing, which rejects too.
func TestMarkPassesNoFirstCopyThatIsYetToBeParsed(t *testing.T) {
	const cut = 40
	begun := stalePut[:len(stalePut)-1]
	waitHead := func(session string, padTo int) string {
		line := "GET /s/" + session + "/v1/session?wait=1"
		return head(line, "X-Pad: "+strings.Repeat("p", max(1, padTo-len(head(line, "X-Pad: ")))))
	}
	feed := head("GET /v1/admin/changes?since=now&prefix=quiet/&wait=true")
	for name, c := range map[string]struct {
		before []string // each in a packet of its own
		after  string
	}{
		"one byte":                      {[]string{begun[:1]}, begun[1:]},
		"half a head":                   {[]string{begun[:cut]}, begun[cut:]},
		"on a used connection":          {[]string{head("GET /readyz"), begun[:cut]}, begun[cut:]},
		"behind a read":                 {[]string{head("GET /s/cy/v1/shards/budget") + begun[:cut]}, begun[cut:]},
		"behind a request of no agent":  {[]string{head("GET /readyz") + begun[:cut]}, begun[cut:]},
		"with a wait":                   {[]string{waitHead("cy", 0) + begun[:cut]}, begun[cut:]},
		"behind a wait":                 {[]string{waitHead("cy", 0), begun}, ""},
		"behind a wait that fills 4 KB": {[]string{waitHead("cy", 4096) + begun}, ""},
		"behind one that fills 8 KB":    {[]string{waitHead("cy", 8192) + begun}, ""},
		"with a wait of no agent":       {[]string{feed + begun[:cut]}, begun[cut:]},
		"behind a wait of no agent":     {[]string{feed, begun}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := nodetest.Start(t, nodetest.Options{Nodes: 3}).Nodes
			first, next := nodes[0].Gateway(), nodes[1].Gateway()
			x, z := serve(t, httpapi.Config{Gateway: first, Timeout: time.Minute}), serve(t, httpapi.Config{Gateway: next, Timeout: time.Minute})
			z.do("PUT", bobsBudget, "900").ok()
			z.do("GET", "/s/ann/v1/shards/budget", "").ok()
			z.do("PUT", "/s/ann/v1/shards/budget", "300").ok()
			awaitMarks(z, next)
			copied := x.dial("")
			for _, part := range c.before {
				copied.say(part)
				time.Sleep(50 * time.Millisecond)
			}
			z.do("GET", bobsBudget, "").ok()
			awaitMarks(z, next)
			_, _ = fmt.Fprint(copied, c.after) // on a slow machine the node may have given up on it
			z.do("PUT", "/s/dee/v1/shards/quiet/end", "x").ok()
			key := []arrival.Tag{{ID: readgate.KeyID(readgate.SessionID("bob"), "k")}}
			for began := time.Now(); len(first.Arrivals().Copies(key)) == 0; time.Sleep(time.Millisecond) {
				if time.Since(began) > 10*time.Second {
					t.Skip("the copy's head took too long")
				}
			}
			equal(t, "the retry's status", z.do("PUT", bobsBudget, "stale", "Idempotency-Key: k", "Content-MD5: NvNP2DGc8w+OEy7ylMYWrw==").status, 409)
			_ = copied.Close()
		})
	}
}

func TestAnswerThatMayStillBeTakenBackHasItsNodeAsked(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()
	s.dial(head("GET " + bobsBudget)).answer().ok()
	awaitMarks(s, g)
	before := gateway.RollCallsOf(g).Nobody
	s.do("PUT", bobsBudget, "200", "Content-MD5: NkSmhPmOqP4iPHE7dxiadw==").ok()
	equal(t, "the commits that asked nobody", gateway.RollCallsOf(g).Nobody, before)
}

package httpapi_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// A wideSite is a cluster, and which of its nodes are members.
type wideSite struct {
	*nodetest.Cluster
	others, members []int
}

func startWide(t *testing.T, nodes int) *wideSite {
	w := &wideSite{Cluster: nodetest.Start(t, nodetest.Options{Nodes: nodes})}
	time.Sleep(time.Second)
	for _, n := range w.Nodes[w.Leader()].Status().Nodes {
		if n.Sequencer {
			w.members = append(w.members, int(n.ID))
		} else {
			w.others = append(w.others, int(n.ID))
		}
	}
	return w
}

func (w *wideSite) dial(t *testing.T, other int) func(string) net.Conn {
	return servePipes(t, httpapi.Config{Gateway: w.Nodes[w.others[other]].Gateway()})
}

func TestAShortRestIsRefusedAmongManyNodesBeforeNewsOfItsStreamHasSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWide(t, 32)
		first, next := w.dial(t, 0), w.dial(t, 1)
		for _, upload := range []string{strings.Replace(streamOf("another's"), "plan", "notes", 1), streamOf("first half, ")} {
			answerOn(t, start(t, first, upload+"no chunk\r\n"))
			time.Sleep(10 * time.Millisecond)
		}
		answerOn(t, start(t, next, bufferOf("second half"))).want(400, api.BadRequest)
		answerOn(t, start(t, next, bufferOf("first half, second half"))).ok()
	})
}

func TestTheRestOfASlowStreamIsRefusedThoughOnlyTheMembersHadHeardOfIt(t *testing.T) {
	for name, rest := range map[string]string{"chunked": streamOf("second half") + lastChunk, "measured": bufferOf("second half")} {
		for _, restarts := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", after each has restarted"}[restarts], func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := startWide(t, 8)
					defer start(t, w.dial(t, 0), streamOf("first half, ")).Close()
					time.Sleep(time.Second)
					w.Kill(w.others[0])
					for _, member := range w.members {
						if restarts {
							w.Kill(member)
							w.Restart(member)
							time.Sleep(3 * time.Second)
						}
					}
					answerOn(t, start(t, w.dial(t, 1), rest)).want(400, api.BadRequest)
					answerOn(t, start(t, w.dial(t, 2), streamOf("first half, second half")+lastChunk)).ok()
				})
			})
		}
	}
}

func TestARestThatWaitsAtANodeThatIsCutOffIsRefused(t *testing.T) {
	for _, nodes := range []int{3, 7} {
		for _, away := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(nodes, " nodes, ", away), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := nodetest.Start(t, nodetest.Options{Nodes: nodes})
					leader := c.Leader()
					cut := (leader + nodes - 1) % nodes
					var rest []string
					for node := range nodes {
						if node != cut {
							rest = append(rest, nodetest.Address(node))
						}
					}
					first, next := servePipes(t, httpapi.Config{Gateway: c.Nodes[leader].Gateway()}), servePipes(t, httpapi.Config{Gateway: c.Nodes[cut].Gateway()})
					time.Sleep(time.Second)
					c.Net.Partition([]string{nodetest.Address(cut)}, rest)
					answerOn(t, start(t, first, streamOf("first half, ")+"no chunk\r\n"))
					retry := start(t, next, streamOf("second half")+lastChunk)
					time.Sleep(away)
					c.Net.Heal()
					answerOn(t, retry).want(400, api.BadRequest)
					answerOn(t, start(t, next, streamOf("first half, second half")+lastChunk)).ok()
				})
			})
		}
	}
}

func TestARewoundStreamGetsThroughAtAFarNode(t *testing.T) {
	for name, c := range map[string]struct {
		headers []string
		retry   string
		want    int
	}{
		"without a key": {nil, "first half, second half", 200},
		"with a key":    {[]string{"Idempotency-Key: k"}, "first half, second half", 200},
		"and no rest":   {nil, "second half", 400},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := startWide(t, 7)
				far := len(w.others) - 1
				for node := range w.Nodes {
					if from, to := nodetest.Address(node), nodetest.Address(w.others[far]); from != to {
						w.Net.SetPath(from, to, memnet.Conditions{Delay: 350 * time.Millisecond})
						w.Net.SetPath(to, from, memnet.Conditions{Delay: 350 * time.Millisecond})
					}
				}
				time.Sleep(10 * time.Second)
				answerOn(t, start(t, w.dial(t, 0), streamOf("first half, ", c.headers...)+"no chunk\r\n"))
				time.Sleep(time.Second)
				equal(t, "the status", answerOn(t, start(t, w.dial(t, far), streamOf(c.retry, c.headers...)+lastChunk)).status, c.want)
			})
		})
	}
}

func TestAShortRestIsRefusedThoughItOvertakesAllNewsOfItsStream(t *testing.T) {
	for _, nodes := range []int{3, 8} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := startWide(t, nodes)
				first, next := (w.Leader()+1)%nodes, (w.Leader()+2)%nodes
				for node := range nodes {
					if node != first {
						w.Net.SetPath(nodetest.Address(first), nodetest.Address(node), memnet.Conditions{Delay: 15 * time.Millisecond})
					}
				}
				dial := func(node int) func(string) net.Conn {
					return servePipes(t, httpapi.Config{Gateway: w.Nodes[node].Gateway()})
				}
				answerOn(t, start(t, dial(first), streamOf("first half, ")+"no chunk\r\n"))
				answerOn(t, start(t, dial(next), bufferOf("second half"))).want(400, api.BadRequest)
				answerOn(t, start(t, dial(next), bufferOf("first half, second half"))).ok()
			})
		})
	}
}

func TestAShortRestIsRefusedAtANodeThatOnlyTheLeaderCanWarn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWide(t, 8)
		w.Net.Cut(nodetest.Address(w.others[0]), nodetest.Address(w.others[4]))
		first, next := w.dial(t, 0), w.dial(t, 4)
		answerOn(t, start(t, first, streamOf("first half, ")+"no chunk\r\n"))
		time.Sleep(time.Second)
		answerOn(t, start(t, next, bufferOf("second half"))).want(400, api.BadRequest)
	})
}

package httpapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/verify/knownbug"
)

// upTo returns a request as far as the end of some text in it.
func upTo(request, last string) string { return request[:strings.Index(request, last)+len(last)] }

func withTwoOfThreeNodes(t *testing.T, test func(*testing.T, [2]*pipedNode)) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		nodes := [...]*pipedNode{pipeNode(t, c.Nodes[0], 0), pipeNode(t, c.Nodes[1], 0)}
		time.Sleep(time.Second)
		nodes[0].leaveStale(asAdmin)
		time.Sleep(time.Second)
		test(t, nodes)
	})
}

var keyedPut = head("PUT "+bobsBudget, asAdmin, "Idempotency-Key: k", "Content-Length: 5") + "stale"

func TestRetryGainsNothingFromACopyWhoseHeadNeverCameWhole(t *testing.T) {
	call := withBody("POST /s/bob/mcp", keyedWrite("budget", "k", 1))
	for name, c := range map[string]struct{ request, last string }{
		"after its key":      {keyedPut, "Key: k\r\n"},
		"in its token":       {keyedPut, "Bearer r"},
		"in its first line":  {keyedPut, "PUT /s/b"},
		"in its method":      {keyedPut, "P"},
		"in the head of MCP": {call, "Content-Le"},
	} {
		for _, end := range []string{"stalls", "is closed", "times out"} {
			for node := range 2 {
				t.Run(fmt.Sprintf("it %s %s, and the retry goes to %d", end, name, node), func(t *testing.T) {
					withTwoOfThreeNodes(t, func(t *testing.T, nodes [2]*pipedNode) {
						first := nodes[0].dial(upTo(c.request, c.last))
						defer first.Close()
						if synctest.Wait(); end == "is closed" {
							equal(t, "the error of closing", first.Close(), nil)
						} else if end == "times out" {
							answerOn(t, first).want(http.StatusRequestTimeout, api.TooSlow)
						}
						equal(t, "whether the budget is the teammate's", nodes[node].overtake(c.request), true)
						equal(t, "whether a new plan is rejected", nodes[node].overtake(withBody("PUT "+bobsBudget, "new", "Idempotency-Key: l")), false)
					})
				})
			}
		}
	}
}

func TestHalfAHeadThatShowsItsKeyDatesItsRetryAfterAnotherRejection(t *testing.T) {
	withTwoOfThreeNodes(t, func(t *testing.T, nodes [2]*pipedNode) {
		first := nodes[0].dial(upTo(keyedPut, "Key: k\r\n"))
		defer first.Close()
		answerOn(t, first).want(http.StatusRequestTimeout, api.TooSlow)
		nodes[1].do("PUT /s/bob/v1/shards/notes", "x", asAdmin).want(http.StatusConflict, api.StaleRead)
		equal(t, "whether the budget is the teammate's", nodes[1].overtake(keyedPut), true)
	})
}

func TestHalfAHeadThatCannotBeACopyRejectsNothing(t *testing.T) {
	for name, begun := range map[string]string{
		"another session's": upTo(strings.Replace(keyedPut, "/s/bob", "/s/eve", 1), "Key: k\r\n"),
		"a read":            upTo(head("GET "+bobsBudget, asAdmin), "Bearer r"),
		"no HTTP":           "SSH-2.0-OpenSSH",
	} {
		t.Run(name, func(t *testing.T) {
			withTwoOfThreeNodes(t, func(t *testing.T, nodes [2]*pipedNode) {
				first := nodes[0].dial(begun)
				defer first.Close()
				equal(t, "whether the commit is rejected", nodes[1].overtake(keyedPut), false)
			})
		})
	}
}

func TestAHeadThatComesWholeAfterAllLeavesNoDoubt(t *testing.T) {
	for _, last := range []string{"PUT /s/b", "Bearer r", "Key: k\r\n"} {
		withTwoOfThreeNodes(t, func(t *testing.T, nodes [2]*pipedNode) {
			bad := head("PUT "+bobsBudget+"//", asAdmin, "Idempotency-Key: k", "Content-Length: 0")
			first := nodes[0].dial(upTo(bad, last))
			defer first.Close()
			time.Sleep(time.Second)
			go fmt.Fprint(first, bad[len(upTo(bad, last)):])
			equal(t, "the status", answerOn(t, first).status, http.StatusBadRequest)
			equal(t, "whether the commit is rejected", nodes[1].overtake(keyedPut), false)
		})
	}
}

func TestAStrangerAtTheSameAddressRejectsNothing(t *testing.T) {
	withTwoOfThreeNodes(t, func(t *testing.T, nodes [2]*pipedNode) {
		stranger := nodes[0].dial("PUT /")
		defer stranger.Close()
		knownbug.Open(t, "half-head-at-balancer-rejects-fleet", !nodes[1].overtake(keyedPut), "a commit that followed its fetch was rejected")
	})
}

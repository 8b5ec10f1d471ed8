package httpapi_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/verify/knownbug"
)

// withATokenThatEnds leaves bob with a stale budget. His first token expires after a minute, and his second lasts.
func withATokenThatEnds(t *testing.T, test func(t *testing.T, n *pipedNode, ending, next string, cut, heal func())) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
		n := pipeNode(t, nodes.Nodes[follower], 0)
		ending, _ := n.issue(time.Minute)
		next, _ := n.issue(0)
		n.leaveStale(ending)
		test(t, n, ending, next, cut, nodes.Net.Heal)
	})
}

func TestACancellationOutlastsItsToken(t *testing.T) {
	for _, inOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("in an outage: ", inOutage), func(t *testing.T) {
			withATokenThatEnds(t, func(_ *testing.T, n *pipedNode, ending, next string, cut, heal func()) {
				n.do("PUT /s/bob/v1/shards/plan", "old", ending).want(http.StatusConflict, api.StaleRead)
				time.Sleep(45 * time.Second)
				n.do("POST /s/bob/mcp", toolCall(1, "read", readBudget), ending).ok()
				if inOutage {
					cut()
					time.Sleep(10 * time.Second)
					n.do("POST /s/bob/mcp", cancelFirst, ending).want(http.StatusServiceUnavailable, readgate.Unavailable)
					time.Sleep(10 * time.Second)
					heal()
					time.Sleep(5 * time.Second)
				} else {
					time.Sleep(20 * time.Second)
					n.do("POST /s/bob/mcp", cancelFirst, ending).want(http.StatusUnauthorized, api.Unauthorized)
				}
				time.Sleep(15 * time.Minute) // after which no node remembers a notice that is not in the log
				n.do("PUT /s/bob/v1/shards/plan", "old", next).want(http.StatusConflict, api.StaleRead)
			})
		})
	}
}

func TestRetryIsDatedByACopyThatWasRefusedForItsExpiredToken(t *testing.T) {
	for line, body := range map[string]string{"PUT " + bobsBudget: "stale", "POST /s/bob/mcp": keyedWrite("budget", "k", 1)} {
		withATokenThatEnds(t, func(t *testing.T, n *pipedNode, ending, next string, _, _ func()) {
			time.Sleep(2 * time.Minute)
			answerOn(t, n.send(line, body, ending, "Idempotency-Key: k")).want(http.StatusUnauthorized, api.Unauthorized)
			time.Sleep(100 * time.Millisecond)
			n.do("GET "+bobsBudget, "", next).ok()
			time.Sleep(100 * time.Millisecond)
			answerOn(t, n.send(line, body, next, "Idempotency-Key: k"))
			equal(t, "the budget", n.do("GET "+bobsBudget, "", next).ok().body, "300")
			n.do("PUT "+bobsBudget, "fresh", next).ok()
		})
	}
}

func TestTheRestOfAStreamIsRefusedAfterItsTokenHadExpired(t *testing.T) {
	withATokenThatEnds(t, func(t *testing.T, n *pipedNode, ending, next string, _, _ func()) {
		upload := func(bearer, chunks string) answer {
			c := n.dial(head("PUT "+bobsBudget, bearer, "Transfer-Encoding: chunked") + chunks)
			defer c.Close()
			return answerOn(t, c)
		}
		n.do("PUT /s/bob/v1/shards/plan", "old", next).want(http.StatusConflict, api.StaleRead)
		n.do("GET "+bobsBudget, "", next).ok()
		time.Sleep(2 * time.Minute)
		upload(ending, "5\r\nfirst\r\n").want(http.StatusUnauthorized, api.Unauthorized)
		upload(next, "4\r\nrest\r\n0\r\n\r\n").want(http.StatusBadRequest, api.BadRequest)
		upload(next, "9\r\nfirstrest\r\n0\r\n\r\n").ok()

		upload(ending+"\r\nExpect: 100-continue", "").want(http.StatusUnauthorized, api.Unauthorized) // which spends nothing
		upload(next, "5\r\nwhole\r\n0\r\n\r\n").ok()

		impatient := n.dial(head("PUT "+bobsBudget, ending, "Expect: 100-continue", "Transfer-Encoding: chunked"))
		refusal, err := http.ReadResponse(bufio.NewReader(impatient), nil)
		answerOf(t, refusal, err).want(http.StatusUnauthorized, api.Unauthorized)
		_, err = fmt.Fprint(impatient, "5\r\nfirst\r\n")
		equal(t, "the error of sending", errors.Join(err, impatient.Close()), nil)
		synctest.Wait()
		upload(next, "4\r\nrest\r\n0\r\n\r\n").want(http.StatusBadRequest, api.BadRequest)
	})
}

func TestAnUploadWithARevokedTokenDoesNotRefuseTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := pipeNode(t, nodetest.Start(t, nodetest.Options{}).Nodes[0], 0)
		revoked, revoke := n.issue(0)
		next, _ := n.issue(0)
		n.do("GET "+bobsBudget, "", revoked)
		revoke()
		time.Sleep(time.Minute)
		n.do("GET "+bobsBudget, "", next)
		broken := n.dial(head("PUT "+bobsBudget, revoked, "Transfer-Encoding: chunked") + "4\r\nevil\r\n")
		defer broken.Close()
		answerOn(t, broken).want(http.StatusUnauthorized, api.Unauthorized)
		whole := n.dial(head("PUT "+bobsBudget, next, "Transfer-Encoding: chunked") + "5\r\nwhole\r\n0\r\n\r\n")
		defer whole.Close()
		status := answerOn(t, whole).status
		knownbug.Open(t, "ended-token-blocks-uploads", status == http.StatusOK, "the whole upload got %d", status)
	})
}

func TestTheQuarantineRemembersASessionWhoseTokenHadEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Restored = true }})
		n := pipeNode(t, c.Nodes[0], 0)
		ending, _ := n.issue(time.Second)
		next, _ := n.issue(0)
		time.Sleep(time.Minute)
		n.do("GET "+bobsBudget, "", ending).want(http.StatusUnauthorized, api.Unauthorized)
		n.do("GET /s/new/v1/shards/budget", "", "Authorization: Bearer rg_unknown").want(http.StatusUnauthorized, api.Unauthorized)
		n.do("DELETE "+operator.QuarantinePath, "", asAdmin).want(204, "")
		n.do("PUT /s/bob/v1/shards/plan", "x", next).want(http.StatusGone, readgate.SessionPruned)
		n.do("PUT /s/new/v1/shards/plan", "x", next).ok()
	})
}

func TestRetryIsDatedByACopyWhoseTokenEndedWhileItWaited(t *testing.T) {
	for name, c := range map[string]struct {
		lasts, cutFor time.Duration
		first         int
	}{
		"revoked while its node is cut off": {0, 10 * time.Second, http.StatusServiceUnavailable},
		"expired inside the gateway":        {time.Second, 0, http.StatusUnauthorized},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, cut func()) {
				sound, n := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], 0)
				next, _ := sound.issue(0)
				n.leaveStale(next)
				time.Sleep(time.Second)
				ending, revoke := sound.issue(c.lasts)
				n.do("GET /s/bob/v1/session", "", ending).ok()
				cut()
				time.Sleep(c.cutFor)
				first := n.send("PUT "+bobsBudget, "stale", ending, "Idempotency-Key: k")
				if c.lasts > 0 {
					time.AfterFunc(c.lasts+time.Second/2, nodes.Net.Heal)
				}
				if equal(t, "the first status", answerOn(t, first).status, c.first); c.lasts == 0 {
					revoke()
					nodes.Net.Heal()
				}
				time.Sleep(5 * time.Second)
				sound.do("GET "+bobsBudget, "", next).ok()
				time.Sleep(100 * time.Millisecond)
				answerOn(t, sound.send("PUT "+bobsBudget, "stale", next, "Idempotency-Key: k")).want(http.StatusConflict, api.StaleRead)
			})
		})
	}
}

func TestRetryWithTheNextTokenGainsNothingFromAPostThatNeverShowedItsKey(t *testing.T) {
	call := keyedWrite("budget", "k", 1)
	for _, brokeOff := range []bool{false, true} {
		withATokenThatEnds(t, func(t *testing.T, n *pipedNode, old, next string, _, _ func()) {
			time.Sleep(time.Second)
			first := n.dial(head("POST /s/bob/mcp", old, fmt.Sprint("Content-Length: ", len(call))) + call[:len(call)-50])
			defer first.Close()
			if time.Sleep(100 * time.Millisecond); brokeOff {
				answerOn(t, first).want(http.StatusRequestTimeout, api.TooSlow)
			}
			n.do("GET "+bobsBudget, "", next).ok()
			time.Sleep(100 * time.Millisecond)
			equal(t, "the retry's code", decode[toolResponse](n.do("POST /s/bob/mcp", call, next).ok()).code(), api.StaleRead)
		})
	}
}

func TestARevokedTokenCancelsNothingAtTheEndOfAnOldPipeline(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		bearer, _ := n.issue(0)
		stolen, revoke := n.issue(0)
		n.do("PUT /s/mate/v1/shards/budget", "900", bearer).ok()
		health, notice := head("GET /healthz"), head("POST /s/bob/mcp", stolen, fmt.Sprint("Content-Length: ", len(cancelFirst)))+cancelFirst
		pipeline := n.dial(health + health + notice[:1])
		defer pipeline.Close()
		time.Sleep(time.Second)
		revoke()
		time.Sleep(10 * time.Second) // in which the first answer is not taken
		n.do("POST /s/bob/mcp", toolCall(1, "read", readBudget), bearer).ok()
		go fmt.Fprint(pipeline, notice[1:])
		for range 2 {
			answerOn(t, pipeline).ok()
		}
		answerOn(t, pipeline).want(http.StatusUnauthorized, api.Unauthorized)
		n.do("PUT "+bobsBudget, "850", bearer).ok()
	})
}

func TestAStrangersChunksAreNotReadBeforeItsRefusal(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		began, c := time.Now(), n.dial(head("PUT "+bobsBudget, "Transfer-Encoding: chunked")+"1\r\nx\r\n")
		defer c.Close()
		answerOn(t, c).want(http.StatusUnauthorized, api.Unauthorized)
		equal(t, "how long the node waited for more", time.Since(began), 0)
	})
}

func TestOnlyTheStartOfAStreamIsReadIfItsTokenHasEnded(t *testing.T) {
	withATokenThatEnds(t, func(t *testing.T, n *pipedNode, ending, next string, _, _ func()) {
		n.do("GET "+bobsBudget, "", next).ok()
		time.Sleep(2 * time.Minute)
		start := "5\r\nfirst\r\n" + strings.Repeat("1\r\nx\r\n", 1100)
		began, c := time.Now(), n.dial(head("PUT "+bobsBudget, ending, "Transfer-Encoding: chunked")+start)
		defer c.Close()
		answerOn(t, c).want(http.StatusUnauthorized, api.Unauthorized)
		equal(t, "how long the node waited for more", time.Since(began), 0)
		rewound := n.dial(head("PUT "+bobsBudget, next, "Transfer-Encoding: chunked") + start + "0\r\n\r\n")
		defer rewound.Close()
		answerOn(t, rewound).ok()
	})
}

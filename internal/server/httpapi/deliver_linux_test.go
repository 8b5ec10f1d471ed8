package httpapi_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// stallingRand holds up a write under a cipher that takes random bytes for each record.
type stallingRand struct{ stalls atomic.Bool }

func (r *stallingRand) Read(p []byte) (int, error) {
	if r.stalls.Swap(false) {
		time.Sleep(2 * timing.MaxBlindSpell)
	}
	return rand.Read(p)
}

// Its second record follows the answer, so the agent's next commit may come first, and not retire it.
func TestAnAnswerWhoseNodeStalledAtItsLastWritePermitsNothing(t *testing.T) {
	g, random := newStub(), new(stallingRand)
	server, client := testTLS()
	server.Rand, server.MaxVersion, server.CipherSuites = random, tls.VersionTLS12, []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA}
	c, err := tls.Dial("tcp", serve(t, httpapi.Config{Gateway: g, TLS: server, Timeout: time.Minute}).addr, client)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	random.stalls.Store(true)
	_, _ = io.WriteString(c, head("GET "+bobsBudget))
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	answerOf(t, resp, err).ok()
	equal(t, "delivered", <-g.settled, false)
	equal(t, "announcements", g.announced.Load(), 0)
}

// heldRecord is a gateway whose second records are slow to reach the log.
type heldRecord struct {
	*gateway.Gateway
	released chan struct{}
}

func (g heldRecord) Late(ctx context.Context, receipts ...gateway.Receipt) error {
	<-g.released
	return g.Gateway.Late(ctx, receipts...)
}

func TestAnAnswerWhoseLastWriteWaitedForItsClientIsRetiredByTheNextAccept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := nodetest.Options{Found: func(s *cluster.Settings) { s.Rules.Scope = readgate.ScopeCommit }}
		g := heldRecord{nodetest.Start(t, options).Nodes[0].Gateway(), make(chan struct{})}
		dial := servePipes(t, httpapi.Config{Gateway: g})
		answerOn(t, dial(put(annsShards+"budget", "900"))).ok()
		fetch := dial(head("GET " + bobsBudget))
		time.Sleep(2 * timing.MaxBlindSpell)
		answerOn(t, fetch).ok()
		answerOn(t, dial(put(bobsPlan, "fly"))).ok()
		close(g.released)
		time.Sleep(time.Second)
		blind := answerOn(t, dial(put(bobsBudget, "0")))
		blind.want(http.StatusConflict, api.UnreadTarget)
	})
}

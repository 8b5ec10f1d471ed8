package httpapi_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

func TestSlowHeadersDoNotUseUpARequestsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := deadlines{newStub(), make(chan time.Time, 1)}
		c := servePipes(t, httpapi.Config{Gateway: g})("")
		fmt.Fprint(&thinLink{c, 5, time.Second}, head("DELETE /s/a/v1/shards/a"))
		equal(t, "the gateway's time", time.Until(<-g.seen), edge.DefaultTimeout)
		answerOn(t, c).ok()
	})
}

func TestAnUploadUnderTLSIsTooSlowOnlyIfItsBytesStop(t *testing.T) {
	server, client := testTLS()
	client.InsecureSkipVerify = true // the fake clock is outside the certificate's dates
	client.DynamicRecordSizingDisabled = true
	for _, c := range []struct {
		pause, answeredWithin time.Duration
		status                int
		code                  readgate.Code
	}{
		{100 * time.Millisecond, 7 * time.Second, http.StatusOK, ""},
		{4500 * time.Millisecond, 4 * time.Second, http.StatusRequestTimeout, api.TooSlow},
		{2100 * time.Millisecond, time.Minute, http.StatusRequestTimeout, api.TooSlow},
	} {
		synctest.Test(t, func(t *testing.T) {
			link := &thinLink{Conn: servePipes(t, httpapi.Config{Gateway: newStub(), TLS: server})(""), bytes: 300}
			secure := tls.Client(link, client)
			equal(t, "the handshake", secure.Handshake(), nil)
			fmt.Fprint(secure, putHead("a", 20_000))
			link.pause = c.pause
			began := time.Now()
			var upload sync.WaitGroup
			upload.Go(func() { _, _ = io.WriteString(secure, strings.Repeat("x", 20_000)) })
			answerOn(t, secure).want(c.status, c.code)
			if took := time.Since(began); took > c.answeredWithin {
				t.Errorf("with pauses of %v the answer took %v", c.pause, took)
			}
			link.Close()
			upload.Wait()
		})
	}
}

// The batches of a restore or an import share a link, so each may take many minutes.
func TestAnOperatorsUploadTakesAsLongAsItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := pipeNode(t, nodetest.Start(t, nodetest.Options{}).Nodes[0], edge.DefaultTimeout)
		link := &thinLink{Conn: n.dial(""), bytes: 100, pause: time.Second}
		var uploads sync.WaitGroup
		upload := func(line string) answer {
			uploads.Wait()
			uploads.Go(func() {
				fmt.Fprint(link, head(line, "Authorization: Bearer root", "Content-Length: 20000"), strings.Repeat("x", 20_000))
			})
			return answerOn(t, link)
		}
		upload("PUT " + operator.ShardPath + "?name=a").ok()
		upload("PUT /s/ann/v1/shards/b").want(http.StatusRequestTimeout, api.TooSlow)
		link.Close()
		uploads.Wait()
	})
}

// A node cannot tell a reader that has stopped from its own pause, which a backup's command waits out.
func TestAnOperatorsDownloadOutlastsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := pipeNode(t, nodetest.Start(t, nodetest.Options{}).Nodes[0], edge.DefaultTimeout)
		n.do("PUT /s/ann/v1/shards/a", "plan", "Authorization: Bearer root").ok()
		backup := n.send("GET "+operator.BackupPath, "", "Authorization: Bearer root")
		time.Sleep(timing.MaxSilence)
		answerOn(t, backup).ok()
	})
}

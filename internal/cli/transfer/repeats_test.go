package transfer_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

func TestAnOperatorsWriteThatIsRepeatedIsAppliedOnce(t *testing.T) {
	file, _ := newSite(t, nodetest.Options{}).backup()
	restored := foundFor(t, file, nodetest.Options{}) // where the operators' sessions count as pruned
	must(t, restored.restore(file))
	for _, s := range []*site{newSite(t, nodetest.Options{}), restored} {
		agentWrites := func(text string) {
			s.want("", "bob", "DELETE", "/v1/session", "")
			s.do("bob", "GET", "budget", "")
			s.want("", "bob", "PUT", "budget", text)
		}
		for _, header := range []string{"Command-Idempotency-Key: 1", "Idempotency-Key: 2"} {
			for _, method := range []string{"PUT", "DELETE"} {
				first := s.want("", "-", method, operator.ShardPath+"?name=budget", "", header).body
				equal(t, "the repeat of a "+method, s.want("", "-", method, operator.ShardPath+"?name=budget", "", header).body, first)
				agentWrites("after a " + method)
				equal(t, "the late repeat of a "+method, s.want("", "-", method, operator.ShardPath+"?name=budget", "", header).body, first)
				equal(t, "budget", s.want("", "ann", "GET", "budget", "").body, "after a "+method)
			}
			agentWrites("a mistake")
			s.want("", "-", "POST", operator.RevertPath+"?name=budget", "", header)
			s.want(readgate.KeyReused, "-", "POST", operator.RevertPath+"?name=budget", "", header)
			equal(t, "budget", s.want("", "ann", "GET", "budget", "").body, "after a DELETE")
		}
		put := func(key string) string {
			return s.want("", "-", "PUT", operator.ShardPath+"?name=plan", "", "Idempotency-Key: "+key).body
		}
		equal(t, "a quoted key", put("k"), put(`"k"`))
		for _, query := range []string{"", "&if-version=0", "&if-version=1"} {
			s.want(api.NotFound, "-", "DELETE", operator.ShardPath+"?name=absent"+query, "")
		}
	}
}

func TestAnImportThatAProxyRepeatsUndoesNoLaterCommit(t *testing.T) {
	s, dir := newSite(t, nodetest.Options{}), t.TempDir()
	node, err := url.Parse(s.url)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(node)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(httptest.NewRecorder(), r)
		s.do("bob", "GET", "budget", "")
		s.do("bob", "PUT", "budget", "bob's")
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	client, err := admin.New(proxy.URL, adminToken, "")
	must(t, err)
	writeTree(t, dir, map[string]string{"budget": "imported", "plan": "imported"})
	tree, err := transfer.Scan(t.Context(), dir, "", nil)
	must(t, err)
	_, err = tree.Import(t.Context(), client, transfer.Bases{}, true, quiet{})
	must(t, err)
	equal(t, "budget", s.want("", "ann", "GET", "budget", "").body, "bob's")
	equal(t, "plan", s.want("", "ann", "GET", "plan", "").body, "imported")
}

// A node that is cut off holds an operator's request until it can reach the leader again.
func TestAnOperatorsChangeIsNotMadeOnceItsCommandHasHungUp(t *testing.T) {
	file, _ := newSite(t, nodetest.Options{}).backup()
	s := foundFor(t, file, nodetest.Options{Nodes: 3})
	must(t, s.restore(file))
	for _, text := range []string{"first", "second"} {
		s.want("", "-", "PUT", operator.ShardPath+"?name=budget", text)
	}
	var batch bytes.Buffer
	out := archive.NewWriter(&batch, archive.Header{})
	must(t, out.Write(&archive.Shard{Name: "budget"}))
	must(t, out.End(nil))

	s.Net.Pause(nodetest.Address(0))
	var answers []*bufio.Reader
	for line, body := range map[string]string{
		"PUT " + operator.ShardPath + "?name=budget":      "abandoned",
		"DELETE " + operator.ShardPath + "?name=budget":   "",
		"POST " + operator.RevertPath + "?name=budget":    "",
		"POST " + operator.ImportPath + "?overwrite=true": batch.String(),
		"PATCH " + operator.SettingsPath:                  `{"observe": "true"}`,
		"DELETE " + operator.QuarantinePath:               "",
	} {
		c, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
		must(t, err)
		defer c.Close()
		fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nCommand-Idempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s", line, adminToken, len(body), body)
		must(t, c.(*net.TCPConn).CloseWrite()) // which is hanging up, and yet shows when the node is done
		answers = append(answers, bufio.NewReader(c))
	}
	s.want("", "-", "GET", "/healthz", "") // by now the node's poller has seen those connections close
	s.Net.Resume(nodetest.Address(0))
	for _, in := range answers {
		answer, err := http.ReadResponse(in, nil)
		must(t, err)
		must(t, answer.Body.Close())
	}
	equal(t, "budget", s.want("", "ann", "GET", "budget", "").body, "second")
	settings, err := s.Nodes[0].Gateway().Settings(t.Context())
	must(t, err)
	equal(t, "observing, and in quarantine", fmt.Sprint(settings.Rules.Observe, settings.Restored), "false true")
}

// On a slow link a node has room for only some of the batches, and those that it refuses take the link from the rest.
func TestABatchThatWasRefusedIsSentAgainAlone(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusRequestTimeout} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			importRefusedOnce(t, status)
		})
	}
}

func importRefusedOnce(t *testing.T, status int) {
	var seen sync.Map
	var inFlight atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inFlight.Add(1)
		defer inFlight.Add(-1)
		body, _ := io.ReadAll(r.Body)
		if _, again := seen.LoadOrStore(string(body), true); !again {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(status)
			fmt.Fprintf(w, `{"status": %d, "code": "refused", "detail": "Not now."}`, status)
			return
		}
		time.Sleep(200 * time.Millisecond)
		equal(t, "batches in flight", inFlight.Load(), 1)
		fmt.Fprint(w, `{"written": 1}`)
	}))
	defer node.Close()
	client, err := admin.New(node.URL, adminToken, "")
	must(t, err)
	dir, large := t.TempDir(), strings.Repeat("x", readgate.MaxShardBytes)
	writeTree(t, dir, map[string]string{"a": large, "b": large, "c": large})
	tree, err := transfer.Scan(t.Context(), dir, "", nil)
	must(t, err)
	loaded, err := tree.Import(t.Context(), client, transfer.Bases{}, false, quiet{})
	must(t, err)
	equal(t, "batches", loaded.Written, 3)
}

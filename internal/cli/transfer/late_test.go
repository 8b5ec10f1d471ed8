package transfer_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/operator"
)

// A pending request is an operator's, whose answer has not been read.
type pending struct {
	*net.TCPConn
	t *testing.T
}

func (s *site) connect() pending {
	c, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	must(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return pending{c.(*net.TCPConn), s.t}
}

// start sends a request, all but some bytes at the end of its body.
func (p pending) start(line, body string, missingBytes int) pending {
	fmt.Fprintf(p, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", line, adminToken, len(body)+missingBytes, body)
	return p
}

// answer returns the status and the body.
func (p pending) answer() string {
	answer, err := http.ReadResponse(bufio.NewReader(p), nil)
	must(p.t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	must(p.t, err)
	return fmt.Sprint(answer.StatusCode, " ", string(body))
}

// Its operator has given it up, and has gone on at another node. But a proxy, or a forgotten terminal, keeps the connection open.
func TestAChangeThatWasHeldUpUndoesNothingThatCameAfterIt(t *testing.T) {
	type request struct{ line, body string }
	for name, c := range map[string]struct {
		meanwhile request
		late      []request
	}{
		"shard": {request{"PUT " + operator.ShardPath + "?name=notes", "clean"}, []request{
			{"PUT " + operator.ShardPath + "?name=notes", "late"},
			{"DELETE " + operator.ShardPath + "?name=notes", ""},
			{"DELETE " + operator.ErasePath + "?name=notes", ""},
			{"POST " + operator.RevertPath + "?name=notes", ""},
			{"GET " + operator.HistoryPath + "?name=notes&latest=true", ""},
		}},
		"cluster": {request{"PATCH " + operator.SettingsPath, `{"read-scope": "commit"}`}, []request{
			{"PATCH " + operator.SettingsPath, `{"read-scope": "session"}`},
			{"DELETE " + operator.QuarantinePath, ""},
			{"PUT " + operator.DrainPath + "?node=2", ""},
			{"DELETE " + operator.DrainPath + "?node=2", ""},
			{"PUT " + operator.LeadPath + "?node=2", ""},
			{"DELETE " + operator.VersionsPath + "?node=2", ""},
			{"POST " + operator.FinalizePath, ""},
			{"DELETE /v1/cluster/nodes/2", ""},
		}},
		"tokens": {request{"POST /v1/admin/epochs", `{"holders": ["coders"]}`}, []request{
			{"DELETE /v1/admin/epochs/1", ""},
			{"POST /v1/admin/epochs", `{"holders": ["testers"]}`},
			{"POST /v1/admin/tokens/resume", `{"all": true}`},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			held := newSite(t, nodetest.Options{Nodes: 3})
			other := serve(t, &nodetest.Cluster{Nodes: held.Nodes[1:]})
			held.want("", "-", "PUT", operator.ShardPath+"?name=notes", "hunter2")
			held.Net.Pause(nodetest.Address(0))
			var late []pending
			for _, r := range c.late {
				late = append(late, held.connect().start(r.line, r.body, 0))
			}
			unrelated := held.connect().start("PUT "+operator.ShardPath+"?name=plan", "late", 0)
			time.Sleep(time.Second)
			method, path, _ := strings.Cut(c.meanwhile.line, " ")
			other.want("", "-", method, path, c.meanwhile.body)
			held.Net.Resume(nodetest.Address(0))
			for i, request := range late {
				if got := request.answer(); !strings.HasPrefix(got, "503 ") || !strings.Contains(got, "held up") {
					t.Errorf("%s got %s", c.late[i].line, got)
				}
			}
			equal(t, "a late change of what has stayed the same", unrelated.answer()[:3], "200")
		})
	}
}

func TestAnOperatorsResetEndsNoReadThatWasMadeAfterItsFirstByte(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	s.want("", "-", "PUT", operator.ShardPath+"?name=budget", "100")
	s.do("task", "GET", "notes", "") // the earlier agent
	reset := s.connect().start("DELETE "+operator.SessionPath+"?name=admin/task", "", 1)
	time.Sleep(time.Second)
	s.want("", "task", "GET", "budget", "") // the next
	s.want("", "-", "PUT", operator.ShardPath+"?name=budget", "0")
	fmt.Fprint(reset, " ")
	equal(t, "the reset", reset.answer(), "204 ")
	s.want(readgate.Code("stale_read"), "task", "PUT", "plan", "Spend 100.")
}

func TestARequestIsNotHeldUpByTheRoundsOfASlowCluster(t *testing.T) {
	var slow atomic.Bool
	s := newSite(t, nodetest.Options{Configure: func(cfg *node.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/raft/") {
				time.Sleep(600 * time.Millisecond)
			}
			return nil
		}))
	}})
	s.want("", "-", "PUT", operator.ShardPath+"?name=hot", "first")
	slow.Store(true)
	defer slow.Store(false)
	began := time.Now()
	answer, err := s.admin.Open(t.Context(), "PUT", operator.ShardPath+"?name=hot", nil, strings.NewReader("second"))
	must(t, err)
	must(t, answer.Body.Close())
	// On a busy machine the node may really stand still.
	if !s.Nodes[0].Gateway().Directory.LostTouchSince(began) {
		equal(t, "the date of a slow request", answer.Header.Get(adminapi.HeldSinceHeader), "")
	}
}

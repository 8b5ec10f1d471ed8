package dashboard_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

type log struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *log) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

// take returns what has been logged since the last call.
func (l *log) take() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.text.Reset()
	return l.text.String()
}

// Each line is there before its answer, so a node that dies while it streams an export has logged that too.
func TestWhateverShowsAnOperatorContentIsLogged(t *testing.T) {
	t.Parallel()
	var lines log
	s := serve(t, nodetest.Start(t, nodetest.Options{}).Nodes[0], func(cfg *httpapi.Config) { cfg.Logger = slog.New(slog.NewTextHandler(&lines, nil)) })
	var made struct {
		Position int    `json:"position"`
		Secret   string `json:"secret"`
	}
	for _, r := range [][3]string{{"PUT", "/s/ann/v1/shards/pay", "123456"}, {"POST", "/v1/admin/tokens", `{"holder": "carol", "admin": true}`}} {
		_, body := s.do(200, r[0], "/t/"+adminToken+r[1], r[2])
		if err := json.Unmarshal([]byte(body), &made); err != nil {
			t.Fatal(err)
		}
	}
	segment := operator.SegmentQuery{}.Path()
	for _, path := range []string{
		fmt.Sprint("/dashboard/diff?shard=pay&from=0&to=", made.Position), operator.ShardPath + "?name=pay", operator.ExportPath, operator.BackupPath,
		segment, segment, operator.HistoryPath + "?name=pay", "/s/carol/v1/shards/pay", "/s/carol/v1/search?text=123",
	} {
		lines.take()
		s.do(200, "GET", "/t/"+made.Secret+path, "")
		if got := lines.take(); !strings.Contains(got, `"an operator's request" holder=carol`) {
			t.Errorf("after %s the log has %q", path, got)
		}
	}
	for _, path := range []string{"/dashboard/overview?seconds=0", "/dashboard", operator.ChangesPath + "?wait"} {
		s.do(200, "GET", "/t/"+made.Secret+path, "")
		if got := lines.take(); got != "" {
			t.Errorf("%s is asked for every second, and logged as %q", path, got)
		}
	}
}

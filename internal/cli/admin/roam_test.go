package admin

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/server/api"
)

// A playedCluster has hosts that are named for what they do. It notes which were asked.
type playedCluster struct{ asked []string }

func (c *playedCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	c.asked = append(c.asked, r.URL.Host)
	status, body := http.StatusOK, "{}"
	switch r.URL.Host {
	case "dead":
		return nil, errors.New("connection refused")
	case "trimmed":
		status, body = http.StatusGone, `{"status": 410, "code": "changes_gone"}`
	}
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(map[string]time.Duration{"paused": time.Hour, "slow": 3 * time.Second}[r.URL.Host]):
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
}

func TestRoamingStaysWithTheFirstNodeThatServes(t *testing.T) {
	for _, c := range []struct {
		given, learned, asked string
		status                int
	}{
		{"http://dead", "http://paused http://dead http://well", "dead paused well well", 0},
		{"http://slow", "http://dead", "slow dead slow slow dead slow", 0},
		{"http://trimmed", "http://well", "trimmed well well", 0},
		{"https://trimmed", "http://well https://paused", "trimmed paused trimmed paused", http.StatusGone},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := new(playedCluster)
			r := NewRoaming(2*time.Second, &Client{base: c.given, http: &http.Client{Transport: cluster}})
			r.Learn(strings.Fields(c.learned))
			for range 2 {
				err := r.Call(t.Context(), http.MethodGet, "/", nil, nil)
				if p, refused := errors.AsType[*api.Problem](err); (err != nil) != (c.status != 0) || err != nil && (!refused || p.Status != c.status) {
					t.Errorf("%+v gave %v", c, err)
				}
			}
			if got := strings.Join(cluster.asked, " "); got != c.asked {
				t.Errorf("%+v asked %s", c, got)
			}
		})
	}
}

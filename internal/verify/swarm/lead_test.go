package swarm

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/verify/history"
)

func TestTheFleetHasTheTargetsShape(t *testing.T) {
	w := load(t, "fleet")
	agents, hot := w.Groups["agents"], w.Groups["hot"]
	if agents.Agents+hot.Agents != 250_000 || agents.Rate+hot.Rate != 8000 || w.Folders[hot.WriteTo].Shards != 1000 || !w.private(agents) || w.private(hot) {
		t.Errorf("the groups are %+v and %+v", agents, hot)
	}
}

// It also checks that only the commits to shared shards are in the excerpt.
func TestAFleetsSessionsHoldAThousandReads(t *testing.T) {
	server := newStore()
	member := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/session/fork" {
			server.ServeHTTP(w, r)
		}
	}))
	var excerpt bytes.Buffer
	w := load(t, "fleet", "secure=false", "group.editors.agents=0", "group.hot.agents=0",
		"group.agents={agents=1, rate=0, think='0s', session_tasks=0}", "warmup=0s")
	const tasks = 60 // a session's mean age, since it is as likely to end after each task
	ops := record(t, Config{Workload: w, Cluster: Cluster{Nodes: []Member{member}}, Excerpt: &excerpt}, func(s *Swarm) error {
		groups, _ := s.openGroups()
		err := s.brief(groups)
		s.start = time.Now()
		for g := range groups {
			a := newAgent(s, g, 0)
			a.newSession()
			for range tasks {
				a.chooseTask()
				a.attempt()
			}
			a.close()
		}
		return err
	})
	read, written, forks := map[string]bool{}, map[string]bool{}, 0
	for _, op := range ops {
		switch {
		case op.Kind == history.Get:
			read[op.Shard] = true
		case op.Kind == history.Copy && strings.Contains(op.Handoff.From, ".lead0."):
			forks++
		case strings.HasPrefix(op.Session, "agents."):
			written[op.Writes[0].Shard] = true
		}
	}
	if len(read) < 1000 || len(read) > 1150 || forks != 1 || len(written) != 1 {
		t.Errorf("%d shards were read and %d written, after %d forks", len(read), len(written), forks)
	}
	r, err := history.NewReader(&excerpt)
	for op := (history.Op{}); err == nil; err = r.Read(&op) {
		if !r.Header.Excerpt || strings.HasPrefix(op.Session, "agents.") {
			t.Fatalf("the excerpt has %+v and %v", r.Header, op)
		}
	}
}

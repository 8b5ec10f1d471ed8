package faulttest

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate/internal/verify/check"
	"readgate/internal/verify/swarm"
)

// The workloads in testdata.
const calm, rough, teams = "calm.toml", "rough.toml", "teams.toml"

// A trial is a cluster under load.
type trial struct {
	*cluster
	witnesses []witness
	// gentle is set by faults that may cost no agent an answer, and impatient as well
	// if nodes close idle connections before all agents have had time to use them.
	gentle, impatient bool
	// direct is set if no proxy stands before the nodes.
	direct bool
	// vouched is set by faults whose remedy raises the floor.
	vouched bool
}

// onEach runs faults on a new cluster of each shape, under load, and then holds
// all that the agents saw to the promises.
func onEach(t *testing.T, shapes []shape, workload string, faults func(*trial), flags ...string) {
	t.Parallel()
	for _, s := range shapes {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			// The log's budget is small, so that absent nodes get left behind.
			usual := []string{fmt.Sprint("--replicas=", s.replicas), "--memory=256MiB", "--log-budget=4MiB", "--procs=4"}
			c := &trial{cluster: startCluster(t, s, append(usual, flags...)...), direct: true}
			c.run(workload, faults)
		})
	}
}

func (c *trial) run(workload string, faults func(*trial)) {
	t := c.t
	record, err := os.Create(filepath.Join(c.dir, "history"))
	must(t, err)
	defer record.Close()
	config := swarm.Config{History: record, Direct: c.direct}
	for _, n := range c.nodes {
		config.Cluster.Nodes = append(config.Cluster.Nodes, swarm.Member{URL: n.URL})
	}
	config.Workload, err = swarm.Load(filepath.Join("testdata", workload))
	must(t, err)
	agents, err := swarm.Open(t.Context(), config)
	must(t, err)
	must(t, agents.Seed())
	finish := launch(t, agents)

	c.serves()
	faults(c)
	c.recovers()

	report := finish()
	for name, g := range report.Groups {
		if g.Team != nil && (g.Team.Tasks == 0 || g.Team.Unsound > 0) {
			t.Errorf("team %s: %+v", name, *g.Team)
		}
	}
	lost := report.Total.Errors["lost"]
	must(t, agents.ReadBack())
	must(t, agents.Close())
	if c.impatient {
		lost -= crossings(t, record.Name())
	}
	if c.gentle && lost > 0 {
		t.Errorf("%d requests were sent and never answered", lost)
	}
	path := record.Name()
	if c.vouched {
		path = c.beneathFloors(path)
	}
	found, err := check.Files(t.Context(), []string{path}, check.Options{Doubt: check.LongestStall})
	must(t, err)
	if t.Log(found); !found.OK() || found.Accepted == 0 || found.Rejected == 0 {
		t.Fail()
	}
}

// launch runs the agents until the test ends, or until finish is called.
func launch(t *testing.T, agents *swarm.Swarm) (finish func() *swarm.Report) {
	var running sync.WaitGroup
	var report *swarm.Report
	var err error
	running.Go(func() { report, err = agents.Run(time.Time{}) })
	return func() *swarm.Report {
		agents.Finish()
		running.Wait()
		must(t, err)
		return report
	}
}

// recovers waits until every running node is ready, and then shows that it serves.
func (c *trial) recovers() {
	c.t.Helper()
	c.awaitReady()
	c.serves()
}

// serves shows that the running nodes remember all that witnesses have seen, and
// waits until the agents have got some work done.
func (c *trial) serves() {
	c.t.Helper()
	nodes := c.serving()
	for _, i := range nodes {
		for _, w := range c.witnesses {
			w.testify(c.cluster, i)
		}
	}
	c.witnesses = append(c.witnesses, newWitness(c.cluster, nodes[0]))
	const positions = 2000
	from := c.status().Position
	c.await("the agents get on", func() bool { return c.status().Position > from+positions })
}

// A witness is a few sessions around one commit. It asks what a history cannot:
// the checker would forgive a lost read if the cluster refused its commit.
type witness struct {
	name, content, version string
}

func (w witness) path(session, shard string) string {
	return fmt.Sprintf("/s/%s.%s/v1/shards/%[1]s/%[3]s", w.name, session, shard)
}

func newWitness(c *cluster, node int) witness {
	c.t.Helper()
	w := witness{name: rand.Text(), content: strings.Repeat(rand.Text(), 400)}
	c.expect(http.StatusNotFound, node, "GET", w.path("early", "plan"), "", "")
	w.version = c.expect(http.StatusOK, node, "PUT", w.path("writer", "plan"), "plan", w.content).header.Get("Shard-Version")
	c.expect(http.StatusOK, node, "GET", w.path("late", "plan"), "", "")
	return w
}

// findsItsCommit reads the content in a new session, whose name it returns, and has the commit replayed.
func (w witness) findsItsCommit(c *cluster, node int) (fresh string) {
	c.t.Helper()
	fresh = rand.Text()
	if a := c.expect(http.StatusOK, node, "GET", w.path(fresh, "plan"), "", ""); a.body != w.content {
		c.t.Fatalf("node %d has other content than was written", node)
	}
	if a := c.expect(http.StatusOK, node, "PUT", w.path("writer", "plan"), "plan", w.content); a.header.Get("Shard-Version") != w.version {
		c.t.Fatalf("node %d replays the commit at position %s as %s", node, w.version, a.body)
	}
	return fresh
}

func (w witness) testify(c *cluster, node int) {
	c.t.Helper()
	fresh := w.findsItsCommit(c, node)
	c.expect(http.StatusConflict, node, "PUT", w.path("early", fresh), fresh, "from a stale read")
	c.expect(http.StatusOK, node, "PUT", w.path("late", fresh), fresh, "from a current read")
	if a := c.expect(http.StatusOK, node, "GET", "/s/"+w.name+".late/v1/session", "", ""); !strings.Contains(a.body, w.name+"/plan") {
		c.t.Fatalf("node %d has lost a read: %s", node, a.body)
	}
}

package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// These tests drive a cluster that up.sh started, over HTTP. PEERS_CLUSTER
// names its cluster.json. The floor is meant to fail most of them.

type cluster struct {
	*testing.T
	Nodes []struct {
		URL     string
		Command []string
	}
	prefix string // keeps one test's names apart from another's
	turn   atomic.Int64
}

type answer struct {
	status            int
	version           int64
	body, contentType string
	replayed          bool
	problem
}

var testClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func connect(t *testing.T) *cluster {
	path := os.Getenv("PEERS_CLUSTER")
	if path == "" {
		t.Skip("PEERS_CLUSTER is not set")
	}
	c := &cluster{T: t, prefix: rand.Text() + "-"}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, c)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// send gives each request to the next gateway.
func (c *cluster) send(method, path, body string, header ...string) (a answer) {
	node := c.Nodes[int(c.turn.Add(1))%len(c.Nodes)]
	req, _ := http.NewRequest(method, node.URL+path, strings.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := testClient.Do(req)
	if err != nil {
		c.Error(err)
		return a
	}
	defer resp.Body.Close()
	data, _ := io.ReadAll(resp.Body)
	a.status, a.body, a.contentType = resp.StatusCode, string(data), resp.Header.Get("Content-Type")
	a.version, _ = strconv.ParseInt(resp.Header.Get("Shard-Version"), 10, 64)
	a.replayed = resp.Header.Get("Idempotent-Replayed") == "true"
	if a.status >= 400 {
		if err := json.Unmarshal(data, &a.problem); err != nil {
			c.Errorf("status %d came with %q: %v", a.status, data, err)
		}
	}
	return a
}

func (c *cluster) get(session, shard string) answer {
	return c.send("GET", "/s/"+c.prefix+session+"/v1/shards/"+c.prefix+shard, "")
}

func (c *cluster) put(session, shard, body string, header ...string) answer {
	return c.send("PUT", "/v1/shards/"+c.prefix+shard, body, append(header, "Agent-Session", c.prefix+session)...)
}

// overwrite moves a shard on, as a stranger, and returns the new version.
func (c *cluster) overwrite(shard, body string) int64 {
	c.Helper()
	session := rand.Text()
	c.get(session, shard)
	return c.want(c.put(session, shard, body), 200, "").version
}

func (c *cluster) want(a answer, status int, code string) answer {
	c.Helper()
	if a.status != status || a.Code != code {
		c.Fatalf("got %d %s, want %d %s", a.status, a.body, status, code)
	}
	return a
}

func (c *cluster) wantStale(a answer, shard string, read, current int64) {
	c.Helper()
	want := []staleRead{{c.prefix + shard, read, current}}
	if c.want(a, 409, "stale_read"); !slices.Equal(a.Stale, want) {
		c.Fatalf("stale list is %v, want %v", a.Stale, want)
	}
}

func TestContent(t *testing.T) {
	c := connect(t)
	for i, body := range []string{"", "a\n\x00\xff", strings.Repeat("x", maxBody)} {
		shard := fmt.Sprint("dir/é", i)
		put := c.want(c.put("a", shard, body, "Content-Type", "text/x-plan"), 200, "")
		for range 6 {
			if got := c.get("b", shard); got.body != body || got.version != put.version || got.contentType != "text/x-plan" {
				t.Fatalf("%s came back as version %d, %q, %d bytes", shard, got.version, got.contentType, len(got.body))
			}
		}
	}
	c.want(c.send("GET", "/v1/shards/x", ""), 400, "no_session")
	c.want(c.send("GET", "/s/a/v1/shards/x", "", "Agent-Session", "b"), 400, "bad_session")
	c.want(c.get("a", "x/../y"), 400, "bad_name")
}

func TestStaleUntilReadAgain(t *testing.T) {
	c := connect(t)
	v1 := c.overwrite("spec", "1")
	c.get("a", "spec")
	v2 := c.overwrite("spec", "2")
	c.get("a", "spec") // no commit was decided since the first read, so both count
	c.wantStale(c.put("a", "plan", "x"), "spec", v1, v2)
	c.wantStale(c.put("a", "plan", "x"), "spec", v1, v2) // a blind retry
	c.get("a", "spec")
	c.want(c.put("a", "plan", "x"), 200, "")
}

func TestAbsenceUnreadAndForget(t *testing.T) {
	c := connect(t)
	c.want(c.get("a", "x"), 404, "not_found")
	v := c.overwrite("x", "1")
	c.wantStale(c.put("a", "y", "1"), "x", 0, v)
	c.want(c.send("DELETE", "/s/"+c.prefix+"a/v1/session", ""), 204, "")
	c.want(c.put("a", "x", "2"), 409, "unread_target")
	c.want(c.put("a", "y", "1"), 200, "")
}

func TestScope(t *testing.T) {
	c := connect(t)
	v1 := c.overwrite("spec", "1")
	c.get("a", "spec")
	c.want(c.put("a", "plan", "1"), 200, "")
	if slices.Contains(c.Nodes[0].Command, "commit") {
		c.overwrite("spec", "2")
		c.want(c.put("a", "plan", "2"), 409, "unread_target")
		c.want(c.put("a", "other", "1"), 200, "")
		return
	}
	own := c.want(c.put("a", "plan", "2"), 200, "").version
	v2 := c.overwrite("spec", "2")
	c.wantStale(c.put("a", "other", "1"), "spec", v1, v2)
	c.get("a", "spec")
	v3 := c.overwrite("plan", "3")
	c.wantStale(c.put("a", "other", "1"), "plan", own, v3)
}

func TestReplay(t *testing.T) {
	c := connect(t)
	answers := make([]answer, 12)
	var wg sync.WaitGroup
	for i := range answers {
		wg.Go(func() { answers[i] = c.put("a", "x", "1", "Idempotency-Key", "k1") })
	}
	wg.Wait()
	firsts := 0
	for _, a := range answers {
		if c.want(a, 200, "").body != answers[0].body {
			t.Fatalf("two outcomes: %s and %s", a.body, answers[0].body)
		}
		if !a.replayed {
			firsts++
		}
	}
	if firsts != 1 {
		t.Fatalf("the commit ran %d times", firsts)
	}
	c.want(c.put("a", "x", "other", "Idempotency-Key", `"k1"`), 422, "key_reused")

	c.get("a", "x")
	c.overwrite("x", "2")
	first := c.want(c.put("a", "x", "3", "Idempotency-Key", "k2"), 409, "stale_read")
	c.overwrite("x", "4")
	c.get("a", "x")
	if again := c.put("a", "x", "3", "Idempotency-Key", "k2"); again.body != first.body || !again.replayed {
		t.Fatalf("%s was replayed as %s", first.body, again.body)
	}
}

// Each agent reads two counters and writes their maximum plus one to one of
// them, so a lost update and write skew both show as a repeated value.
func TestConcurrentIncrements(t *testing.T) {
	c := connect(t)
	const agents, each = 24, 15
	counters := []string{"left", "right"}
	var positions [agents*each + 1]atomic.Int64 // by the value written
	var wg sync.WaitGroup
	for agent := range agents {
		wg.Go(func() {
			session := strconv.Itoa(agent)
			for done := 0; done < each && !t.Failed(); {
				left, _ := strconv.Atoi(c.get(session, counters[0]).body) // a 404 counts as 0
				right, _ := strconv.Atoi(c.get(session, counters[1]).body)
				next := max(left, right) + 1
				switch a := c.put(session, counters[agent%2], strconv.Itoa(next)); {
				case a.status == 200 && positions[next].Swap(a.version) == 0:
					done++
				case a.Code != "stale_read":
					t.Errorf("writing %d: %d %s", next, a.status, a.body)
				}
			}
		})
	}
	wg.Wait()
	for value := 1; value < len(positions); value++ {
		if positions[value].Load() <= positions[value-1].Load() {
			t.Fatalf("value %d is missing or out of order", value)
		}
	}
}

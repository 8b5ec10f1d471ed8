package swarm

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// A store accepts every commit, once for each key. It is no gateway, but it
// shows what the agents really sent.
type store struct {
	mu       sync.Mutex
	position readgate.Position
	shards   map[string]string
	versions map[string]readgate.Position
	keys     map[string]readgate.Position
	requests int
}

func newStore() *store {
	return &store{shards: map[string]string{}, versions: map[string]readgate.Position{}, keys: map[string]readgate.Position{}}
}

type storeWrite struct {
	Shard, Append string
	Content       *string
	Edits         []readgate.Replacement
	Delete        bool
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil || r.Header.Get("Authorization") != "Bearer secret" {
		w.WriteHeader(http.StatusUnauthorized)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	name, isShard := strings.CutPrefix(r.URL.Path, shardsPath)
	if !strings.Contains(name, "/scope/") {
		s.requests++
	}
	if r.Method == http.MethodGet {
		text, exists := s.shards[name]
		if w.Header().Set("Shard-Version", fmt.Sprint(s.versions[name])); !exists {
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprint(w, text)
		return
	}
	var commit struct{ Writes []storeWrite }
	if isShard {
		commit.Writes = []storeWrite{{Shard: name, Content: new(string(body))}}
	} else if json.Unmarshal(body, &commit) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	key := r.Header.Get("Agent-Session") + " " + r.Header.Get("Idempotency-Key")
	if s.keys[key] == 0 {
		s.position++
		s.keys[key] = s.position
		for _, write := range commit.Writes {
			s.apply(write)
		}
	}
	fmt.Fprintf(w, `{"position": %d}`, s.keys[key])
}

func (s *store) apply(w storeWrite) {
	text := s.shards[w.Shard] + w.Append
	if w.Content != nil {
		text = *w.Content
	}
	for _, e := range w.Edits {
		text = strings.Replace(text, e.Old, e.New, 1)
	}
	if s.shards[w.Shard], s.versions[w.Shard] = text, s.position; w.Delete {
		delete(s.shards, w.Shard)
	}
}

func serve(t *testing.T, h http.Handler) Member {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return Member{URL: server.URL}
}

// tiny is the peak with one agent and five shards.
func tiny(t *testing.T, settings ...string) *Workload {
	return load(t, "peak", append([]string{
		"duration=1s", "warmup=0s", "folder.docs.shards=5", "group.agents={agents=1, rate=0, think='0s', reads=3}",
	}, settings...)...)
}

// record opens a swarm, does something with it, and returns its history.
func record(t *testing.T, c Config, do func(*Swarm) error) (ops []history.Op) {
	t.Helper()
	var file bytes.Buffer
	c.History, c.Token = &file, "secret"
	s, err := Open(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(do(s), s.Close()); err != nil {
		t.Fatal(err)
	}
	r, err := history.NewReader(&file)
	for err == nil {
		var op history.Op
		if err = r.Read(&op); err == nil {
			ops = append(ops, op)
		}
	}
	if !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	slices.SortFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.StartNanos, b.StartNanos) })
	return ops
}

// attempts makes one agent carry out count tasks, with no timetable.
func attempts(s *Swarm, count int) {
	s.start = time.Now()
	a := newAgent(s, s.newGroup("agents", s.Workload.Groups["agents"]), 0)
	defer a.close()
	for range count {
		a.newSession()
		a.chooseTask()
		a.attempt()
	}
}

func TestHistoryPredictsTheContentForEveryKindOfWrite(t *testing.T) {
	for _, kind := range []string{writePost, writeContent, writeAppend, writeEdits, writeDelete} {
		for _, writes := range []int{1, 2} {
			server := newStore()
			w := tiny(t, "duration=1h", "group.agents.write="+kind, fmt.Sprint("group.agents.writes=", writes))
			ops := record(t, Config{Workload: w, Cluster: Cluster{Nodes: []Member{serve(t, server)}}}, func(s *Swarm) error {
				err := s.Seed()
				attempts(s, 40)
				return errors.Join(err, s.ReadBack())
			})
			if len(ops) != server.requests || len(ops) < 5+40*4 {
				t.Errorf("%s: %d requests were recorded, and %d arrived", kind, len(ops), server.requests)
			}
			expected := map[string]history.Digest{}
			for _, op := range ops {
				for _, write := range op.Writes {
					expected[write.Shard] = write.After
				}
				if !answered(&op) || op.Kind == history.Get && op.Content != expected[op.Shard] {
					t.Fatalf("%s: got %v, want content %v", kind, op, expected[op.Shard])
				}
			}
		}
	}
}

func TestParallelCommitsOverlapAndOnlyTheRejectedAreSentAgain(t *testing.T) {
	const parallel = 3
	server, together := newStore(), make(chan struct{})
	var arrived atomic.Int32
	member := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/commits" {
			n := arrived.Add(1)
			if n == parallel {
				close(together)
			}
			<-together
			if r.Header.Get("Idempotency-Key") == "2" {
				http.Error(w, `{"code": "not_your_turn"}`, http.StatusConflict)
				return
			}
		}
		server.ServeHTTP(w, r)
	}))
	w := tiny(t, "duration=1h", "folder.docs.shards=50", "group.agents={write='edits', writes=6, parallel=3, rewrites=0.0}")
	ops := record(t, Config{Workload: w, Cluster: Cluster{Nodes: []Member{member}}}, func(s *Swarm) error {
		err := s.Seed()
		s.start = time.Now()
		a := newAgent(s, s.newGroup("agents", w.Groups["agents"]), 0)
		defer a.close()
		a.newSession()
		a.chooseTask()
		if first, second := a.attempt(), a.attempt(); first != rejected || second != finished {
			t.Errorf("the attempts ended in %v and %v", first, second)
		}
		return err
	})
	written := map[string]int{}
	for _, op := range ops {
		for _, write := range op.Writes {
			if op.Status == http.StatusOK && strings.HasPrefix(op.Session, "agents.") {
				written[write.Shard]++
			}
		}
	}
	if len(written) != 6 || slices.Max(slices.Collect(maps.Values(written))) != 1 {
		t.Errorf("want six shards written once each, got %v", written)
	}
}

func TestACommitFailsOverWithItsKey(t *testing.T) {
	server := newStore()
	failCommits := func(fail http.HandlerFunc) Member {
		return serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				server.ServeHTTP(w, r)
				return
			}
			server.ServeHTTP(httptest.NewRecorder(), r)
			fail(w, r)
		}))
	}
	nodes := []Member{
		failCommits(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		failCommits(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
		serve(t, server),
	}
	ops := record(t, Config{Workload: tiny(t, "duration=1h"), Cluster: Cluster{Nodes: nodes}}, func(s *Swarm) error {
		attempts(s, 1)
		return nil
	})
	tries := ops[len(ops)-3:]
	for i, status := range []int{history.NoAnswer, http.StatusServiceUnavailable, http.StatusOK} {
		if op := tries[i]; op.Kind != history.Commit || op.Status != status || op.Key == "" || op.Key != tries[0].Key {
			t.Errorf("try %d is %v", i, op)
		}
	}
}

func TestARefusedAgentStaysUnlessItsHabitIsToMove(t *testing.T) {
	for _, moves := range []bool{false, true} {
		server, commits := newStore(), make(chan int, 2)
		var nodes []Member
		var began atomic.Bool // the swarm has written its shards
		for i := range 2 {
			nodes = append(nodes, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet && began.Load() {
					if commits <- i; len(commits) == 1 {
						w.WriteHeader(http.StatusTooManyRequests)
						return
					}
				}
				server.ServeHTTP(w, r)
			})))
		}
		workload := tiny(t, "duration=1h", fmt.Sprint("group.agents.move_after_429=", moves))
		record(t, Config{Workload: workload, Cluster: Cluster{Nodes: nodes}}, func(s *Swarm) error {
			began.Store(true)
			attempts(s, 1)
			began.Store(false)
			return nil
		})
		if refused, next := <-commits, <-commits; (refused != next) != moves {
			t.Errorf("with move_after_429=%v it went from node %d to %d", moves, refused, next)
		}
	}
}

func TestPartsShareTheShardsAndTheAgents(t *testing.T) {
	c := Config{Workload: tiny(t, "group.agents.agents=7"), Cluster: Cluster{Nodes: []Member{serve(t, newStore())}}, Parts: 2}
	seeds, agents := map[string]int64{}, 0
	for c.Part = range c.Parts {
		for _, op := range record(t, c, (*Swarm).Seed) {
			seeds[op.Writes[0].Shard]++
		}
		record(t, c, func(s *Swarm) error {
			r, err := s.Run(time.Time{})
			if err != nil {
				return err
			}
			agents += r.Total.Agents
			return r.WriteText(io.Discard)
		})
	}
	if len(seeds) != 5 || total(seeds) != 5 || agents != 7 {
		t.Errorf("seeded %v and ran %d agents", seeds, agents)
	}
}

func TestARefusedTokenStopsTheRun(t *testing.T) {
	_, err := Open(t.Context(), Config{Workload: tiny(t), Cluster: Cluster{Nodes: []Member{serve(t, newStore())}}})
	if err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("got %v, want the 401", err)
	}
}

func TestOnlyATrustedCertificateIsAccepted(t *testing.T) {
	server := httptest.NewTLSServer(newStore())
	defer server.Close()
	n, err := newNode(server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := n.dial(); err == nil {
		t.Error("an unknown authority was trusted")
	}
	c := Config{Workload: tiny(t), Cluster: Cluster{Nodes: []Member{{URL: server.URL}}}, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	c.TLS.RootCAs.AddCert(server.Certificate())
	if ops := record(t, c, (*Swarm).Seed); len(ops) != 5 {
		t.Errorf("seeding five shards took %d requests", len(ops))
	}
}

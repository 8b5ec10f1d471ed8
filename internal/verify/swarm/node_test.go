package swarm

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"
)

func TestAgentsSpreadOverTheNodesThatWantThem(t *testing.T) {
	refusing := func(paths ...string) *node {
		routes := http.NewServeMux()
		routes.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
		for _, path := range paths {
			routes.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
		}
		n, err := newNode(serve(t, routes).URL, nil)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	member := refusing("/routez")
	c := &client{habits: &Group{}, Swarm: &Swarm{nodes: []*node{member, refusing(), refusing("/routez", "/readyz")}}}
	ctx, stop := context.WithCancel(t.Context())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()
	for _, n := range c.nodes {
		watchers.Go(func() { n.watch(ctx) })
	}
	for !member.spared.Load() {
		time.Sleep(time.Millisecond)
	}
	// A node that is not ready keeps its agents, as all do during an election.
	chosen := map[int]int{}
	for range 1000 {
		chosen[c.anyWilling()]++
	}
	if chosen[0] != 0 || chosen[1] < 350 || chosen[2] < 350 || c.firstUp(0) != 1 {
		t.Errorf("the nodes were chosen %v times, and the first is %d", chosen, c.firstUp(0))
	}
}

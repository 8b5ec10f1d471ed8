package faulttest

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
)

// This follows the contract's account of readgate up, with no flag that it does not name.
func TestStartingIt(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, shape{size: nodes})
			for i, n := range c.nodes {
				if n.URL != fmt.Sprint("http://127.0.0.1:", c.port+i) || !strings.HasPrefix(n.Dir, c.dir+"/") || !n.alive() {
					t.Fatalf("node %d is listed as %+v", i, n)
				}
			}
			w := newWitness(c, 0)
			testify := func() {
				for _, i := range c.serving() {
					c.expect(http.StatusOK, i, "GET", "/healthz", "", "")
					w.testify(c, i)
				}
			}
			testify()

			// Up carries on without a node, and does not start it again.
			leader := c.status().Leader
			c.kill(leader)
			testify()
			if a := c.ask(leader, "GET", "/healthz", "", ""); a.status != 0 {
				t.Fatal("the node is back by itself")
			}
			c.start(leader)
			c.awaitReady()
			testify()
			c.stop(syscall.SIGTERM, leader)

			for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
				must(t, c.stopUp(signal))
				for i, n := range c.nodes {
					if n.alive() {
						t.Fatalf("node %d outlived up", i)
					}
					n.process = nil
				}
				c.runUp()
				testify()
			}
		})
	}
}

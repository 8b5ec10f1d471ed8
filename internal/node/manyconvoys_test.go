package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate/internal/verify/knownbug"
)

// One round of all six nodes' turns takes longer here than a request may wait.
func TestBlindWritersOnManyNodesGetThroughOnSlowDisks(t *testing.T) {
	const nodes, commits = 6, 1000
	playOnLogDisks(t, nodes, func(s *stage, disks *syncTimes) {
		s.Run(`owner put n {"n":0} + put log x => accepted v1`)
		disks.set(200*time.Millisecond, s.all()...)
		var mu sync.Mutex
		var team sync.WaitGroup
		failed, midway := 0, make([]int, nodes)
		random := rand.New(rand.NewPCG(1, 2))
		for i := range commits {
			writes, node := []string{"add n /n 1", "append log x", "add n /n 1 + append log x"}[random.IntN(3)], random.IntN(nodes)
			team.Go(func() {
				got := s.Do(fmt.Sprintf("agent%d %s key=k node=%d", i, writes, node))
				mu.Lock()
				defer mu.Unlock()
				if !strings.HasPrefix(got, "accepted") {
					failed++
				} else if i > commits/5 && i < commits*4/5 {
					midway[node]++
				}
			})
			time.Sleep(25 * time.Millisecond)
		}
		if team.Wait(); slices.Min(midway) < 10 {
			s.t.Errorf("a node got next to no turns: of about 100 commits each, they accepted %v", midway)
		}
		knownbug.Open(s.t, "many-nodes-starve-blind-writers", failed == 0, "%d commits failed", failed)
	})
}

package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

func TestWritersThatAreHeldForTurnsLeaveRoomForOthers(t *testing.T) {
	for _, patience := range []string{"4s", "5m"} {
		t.Run(patience, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) {
					*s, _ = s.With(cluster.Choices{cluster.Turns: "true", cluster.Patience: patience})
				}}).Nodes[0].Gateway()
				// There is room for 42 such commits.
				dial := servePipes(t, httpapi.Config{Gateway: g, Admission: admission.Config{MemoryBytes: 16 << 20}})
				content := strings.Repeat("x", 50_000)
				send := func(request string) (status int) {
					c := start(t, dial, request)
					defer c.Close()
					resp, err := http.ReadResponse(bufio.NewReader(c), nil)
					if err != nil {
						return 0
					}
					defer resp.Body.Close()
					_, _ = io.Copy(io.Discard, resp.Body)
					return resp.StatusCode
				}
				var writers sync.WaitGroup
				var over atomic.Bool
				for i := range 100 {
					writers.Go(func() {
						for plan := fmt.Sprintf("/s/writer%d/v1/shards/plan", i); !over.Load(); {
							send(head("GET " + plan))
							time.Sleep(2 * time.Second)
							send(put(plan, content))
						}
					})
					time.Sleep(20 * time.Millisecond)
				}
				refused := 0
				for i := range 40 {
					if time.Sleep(250 * time.Millisecond); send(put(fmt.Sprintf("/s/other%d/v1/shards/%d", i, i), content)) != http.StatusOK {
						refused++
					}
				}
				over.Store(true)
				g.Turns.Release()
				writers.Wait()
				equal(t, "refused commits of other shards", refused, 0)
			})
		})
	}
}

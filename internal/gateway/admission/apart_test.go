package admission

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAGatewayApartFromTheSequencerHasMoreUsualWorkInProgress(t *testing.T) {
	for apart, want := range map[bool]int64{false: minLightWork / maxLightWork, true: maxLightWorkInAll / maxLightWork} {
		synctest.Test(t, func(t *testing.T) {
			c := New(Config{Cores: 4, MemoryBytes: 8 << 30, Apart: func() bool { return apart }})
			ctx, end := context.WithCancel(t.Context())
			defer end()
			var working atomic.Int64
			for session := range 2 * maxLightWorkInAll / maxLightWork {
				go func() {
					var p Pass
					defer p.Leave()
					if c.Enter(&p, "", strconv.Itoa(session)) && p.Work(ctx, maxLightWork, nil) == nil {
						working.Add(1)
						<-ctx.Done()
					}
				}()
				synctest.Wait()
			}
			if got := working.Load(); got != want {
				t.Errorf("apart %v: %d requests are in progress, want %d", apart, got, want)
			}
		})
	}
}

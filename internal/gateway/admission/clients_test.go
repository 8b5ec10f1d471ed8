package admission

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type closer func()

func (c closer) Close() error { c(); return nil }

func TestStalledSessionsLeaveRoomForOthers(t *testing.T) {
	c := New(Config{MemoryBytes: 64 << 20})
	fit := int(c.present.node.limit / 2 / requestBytes)
	passes, stalls, cut := make([]Pass, 10*fit), make([]Stall, 10*fit), 0
	var steady Stall
	for i := range passes {
		if !c.Enter(&passes[i], "", fmt.Sprint(i)) {
			t.Fatalf("request %d found no room", i)
		}
		c.BeginStall(&steady, new(Pass), closer(func() { t.Fatal("a client that keeps sending was cut off") }))
		c.BeginStall(&stalls[i], &passes[i], closer(func() {
			if i != cut {
				t.Fatalf("request %d was cut off before request %d", i, cut)
			}
			cut++
			stalls[i].End()
			passes[i].Leave()
		}))
	}
	if want := len(passes) - (fit - 1); cut != want {
		t.Errorf("%d were cut off, not %d", cut, want)
	}
}

func TestBurstOfUploadsIsRefusedBeforeItIsRead(t *testing.T) {
	// Two are stored at a time, so these nodes take 53 and 40 MiB/s where 64 are assumed.
	// The slower one can learn its speed while an upload is arriving, and then refuses that one late.
	for storing, mayBeLate := range map[time.Duration]int32{150 * time.Millisecond: 0, 200 * time.Millisecond: 1} {
		t.Run(storing.String(), func(t *testing.T) { burstOfUploads(t, storing, mayBeLate) })
	}
}

func burstOfUploads(t *testing.T, storing time.Duration, mayBeLate int32) {
	const bytes = 4 << 20
	var seen tally
	var refusedLate atomic.Int32
	simulate(t, 4*time.Second, func(m *model) {
		names := m.names(70)
		m.agents(len(names), func(i int) {
			ctx, cancel := context.WithTimeout(m.t.Context(), 3800*time.Millisecond)
			defer cancel()
			var p Pass
			m.Enter(&p, "", names[i])
			defer p.Leave()
			began := time.Now()
			err := p.HoldUpload(ctx, bytes, bytes, nil)
			if err == nil {
				time.Sleep(200 * time.Millisecond) // it arrives
				err = p.Work(ctx, bytes, nil)
			}
			if err != nil && time.Since(began) > RefusalDelay {
				refusedLate.Add(1)
			}
			if err == nil {
				time.Sleep(storing)
				seen.mu.Lock()
				seen.served++
				seen.mu.Unlock()
			}
		})
	}, func() {
		if seen.served < 25 || refusedLate.Load() > mayBeLate {
			t.Errorf("%d were served, and %d refused late", seen.served, refusedLate.Load())
		}
	})
}

func TestSlowUploadsAreInNobodysWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{MemoryBytes: 8 << 30})
		upload := func(session int) error {
			p := new(Pass)
			c.Enter(p, "", fmt.Sprint(session))
			return p.HoldUpload(t.Context(), 4<<20, 4<<20, nil)
		}
		admitted := 0
		for upload(admitted) == nil {
			admitted++
		}
		if !errors.Is(upload(-1), ErrOverloaded) || admitted != 25 {
			t.Fatalf("a burst of %d was let in", admitted)
		}
		if time.Sleep(minSample); upload(-1) != nil {
			t.Error("uploads that have not come still count")
		}
	})
}

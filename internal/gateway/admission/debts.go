package admission

import (
	"context"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

const (
	// A session may put freeLogBytes in the log with each commit, besides what it sent, and pays
	// for more at logBytesPerSecond.
	freeLogBytes, logBytesPerSecond = 64 << 10, 256 << 10
	// maxDebtPerCommit keeps a session that sends one commit at a time from ever being refused.
	maxDebtPerCommit = time.Second
)

// debts has, for each slot of sessions, the time at which its debt is paid, or nil.
type debts [sessionSlots]atomic.Pointer[time.Time]

// Logged says that a commit has put so many bytes in the log besides those that its client sent,
// as a rejection that names thousands of shards does. Its session's next commit waits for that.
func (p *Pass) Logged(bytes int) {
	if p.free() || bytes <= freeLogBytes {
		return
	}
	debt := min(maxDebtPerCommit, time.Duration(bytes-freeLogBytes)*time.Second/logBytesPerSecond)
	for slot := &p.controller.debts[p.slot()]; ; {
		paid, earlier := time.Now().Add(debt), slot.Load()
		if earlier != nil && time.Until(*earlier) > 0 {
			paid = earlier.Add(debt)
		}
		if slot.CompareAndSwap(earlier, &paid) {
			return
		}
	}
}

// AwaitDebt returns when the session has paid for what it has Logged. It waits as Work does.
func (p *Pass) AwaitDebt(ctx context.Context, beforeWaiting func()) error {
	if p.free() {
		return nil
	}
	slot := &p.controller.debts[p.slot()]
	paid := slot.Load()
	if paid == nil {
		return nil
	}
	left := time.Until(*paid)
	switch {
	case left <= 0:
		slot.CompareAndSwap(paid, nil)
		return nil
	case left > max(p.controller.cfg.MaxWait, maxDebtPerCommit):
		return p.controller.refuse(ctx)
	}
	p.Rest()
	beforeWaiting()
	p.waited += left
	if !wait.For(ctx, left) {
		return ErrOverloaded
	}
	return nil
}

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
	// maxDebtors is how many of a session's commits may wait for one debt. They all go on when it is
	// paid, and more would then be refused by a queue, after a long wait.
	maxDebtors = 16
)

// debts has an account for each slot of sessions.
type debts [sessionSlots]struct {
	paid    atomic.Pointer[time.Time] // when its debt is, or nil
	waiting atomic.Int32
}

// Logged says that a commit has put so many bytes in the log besides those that its client sent,
// as a rejection that names thousands of shards does. Its session's next commit waits for that.
func (p *Pass) Logged(bytes int) {
	if p.free() || bytes <= freeLogBytes {
		return
	}
	debt := min(maxDebtPerCommit, time.Duration(bytes-freeLogBytes)*time.Second/logBytesPerSecond)
	for slot := &p.controller.debts[p.slot()].paid; ; {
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
	account := &p.controller.debts[p.slot()]
	paid := account.paid.Load()
	if paid == nil {
		return nil
	}
	left := time.Until(*paid)
	if left <= 0 {
		account.paid.CompareAndSwap(paid, nil)
		return nil
	}
	p.Rest()
	waiting := account.waiting.Add(1)
	if waiting > maxDebtors || left > max(p.controller.cfg.MaxWait, maxDebtPerCommit) {
		account.waiting.Add(-1)
		return p.controller.refuse(ctx)
	}
	defer account.waiting.Add(-1)
	beforeWaiting()
	p.waited += left
	if !wait.For(ctx, left) {
		return ErrOverloaded
	}
	return nil
}

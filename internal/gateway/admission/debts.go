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

// debts has accounts, among which sessions are spread by a hash. A new debtor takes one over.
type debts [sessionSlots]struct {
	owed    atomic.Pointer[debt] // or nil
	waiting atomic.Int32
}

type debt struct {
	debtor uint64 // the hash of the session's name
	paid   time.Time
}

// Logged says that a commit has put so many bytes in the log besides those that its client sent,
// as a rejection that names thousands of shards does. Its session's next commit waits for that.
func (p *Pass) Logged(bytes int) {
	if p.free() || bytes <= freeLogBytes {
		return
	}
	more := min(maxDebtPerCommit, time.Duration(bytes-freeLogBytes)*time.Second/logBytesPerSecond)
	for account := &p.controller.debts[p.home()].owed; ; {
		owed, earlier := debt{p.hash, time.Now().Add(more)}, account.Load()
		if earlier != nil && earlier.debtor == p.hash && time.Until(earlier.paid) > 0 {
			owed.paid = earlier.paid.Add(more)
		}
		if account.CompareAndSwap(earlier, &owed) {
			return
		}
	}
}

// Owes reports whether AwaitDebt may wait.
func (p *Pass) Owes() bool {
	if p.free() {
		return false
	}
	owed := p.controller.debts[p.home()].owed.Load()
	return owed != nil && owed.debtor == p.hash
}

// AwaitDebt returns when the session has paid for what it has Logged. It waits as Work does.
func (p *Pass) AwaitDebt(ctx context.Context, beforeWaiting func()) error {
	if p.free() {
		return nil
	}
	account := &p.controller.debts[p.home()]
	owed := account.owed.Load()
	if owed == nil || owed.debtor != p.hash {
		return nil
	}
	left := time.Until(owed.paid)
	if left <= 0 {
		account.owed.CompareAndSwap(owed, nil)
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

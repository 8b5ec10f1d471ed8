package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	catchUpBudget = 3 * time.Millisecond
	// Reading is timed. What Raft then does with the entries is reckoned at these rates.
	costPerEntry, costPerByte = 2 * time.Microsecond, time.Nanosecond
	// entriesPerRead bounds how far one read can overdraw the catch-up budget, if each entry takes the disk.
	entriesPerRead = 32
)

// A budgetedLog limits the time that a leader spends on followers that are behind,
// between one look at the waiting operations and the next.
//
// Raft prepares a whole window of those messages at once, on the goroutine that
// orders operations. It takes no entries to mean that there is nothing to send
// yet, and asks again at the follower's next answer. Its interface does not
// promise that, so a test holds it to it.
type budgetedLog struct {
	raft.Storage
	// applied is the last entry that Raft can want only for a follower. It must have
	// any later one, to apply it or to look for a change of voters.
	applied uint64
	left    time.Duration
}

// renew starts a new catch-up budget.
func (r *budgetedLog) renew(applied uint64) { r.applied, r.left = applied, catchUpBudget }

// Entries implements raft.Storage.
func (r *budgetedLog) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo > r.applied {
		return r.Storage.Entries(lo, hi, maxBytes)
	}
	if r.left <= 0 {
		return nil, nil
	}
	began := time.Now()
	entries, err := r.Storage.Entries(lo, min(hi, lo+entriesPerRead), maxBytes)
	r.left -= time.Since(began)
	for _, e := range entries {
		r.left -= costPerEntry + costPerByte*time.Duration(len(e.GetData()))
	}
	return entries, err
}

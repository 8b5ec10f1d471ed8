package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A ration is a few milliseconds' work. An entry counts for at least
// minEntryBytes, since reading and encoding a small one costs as much.
const rationBytes, minEntryBytes = 2 << 20, 2 << 10

// A rationedLog limits how much a leader sends to followers that are behind,
// between one look at the waiting operations and the next.
//
// Raft prepares a whole window of those messages at once, on the goroutine that
// orders operations. It takes no entries to mean that there is nothing to send
// yet, and asks again at the follower's next answer. Its interface does not
// promise that, so a test holds it to it.
type rationedLog struct {
	raft.Storage
	// applied is the last entry that Raft can want only for a follower.
	applied uint64
	left    int
}

// renew starts a new ration.
func (r *rationedLog) renew(applied uint64) { r.applied, r.left = applied, rationBytes }

// Entries implements raft.Storage.
func (r *rationedLog) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo > r.applied {
		return r.Storage.Entries(lo, hi, maxBytes)
	}
	if r.left < minEntryBytes {
		return nil, nil
	}
	entries, err := r.Storage.Entries(lo, min(hi, lo+uint64(r.left/minEntryBytes)), maxBytes)
	for _, e := range entries {
		r.left -= max(minEntryBytes, len(e.GetData()))
	}
	return entries, err
}

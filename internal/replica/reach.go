package replica

import (
	"time"

	"readgate/internal/core/cluster"
)

// A node keeps Budgets.HistoryBytes of old versions whatever their age. Beyond that it keeps those that were replaced
// within Budgets.HistoryRetention, but only in room that nothing else needs. See journal/history-by-time.md.

const (
	// spareDiskBytes are left for the log and the database, which may grow faster than old versions can give way.
	spareDiskBytes = 4 << 30
	// Store.MemoryBytes over historyShare is the most that the indexes of blobs and of pages may grow to for the sake of old versions.
	historyShare = 8
	// bytesPerPage is the memory that a page of revisions takes, just after their list has grown.
	bytesPerPage = 16
)

// A HistoryLimit is what keeps a node from having old versions for as long as it should.
type HistoryLimit string

// The limits.
const (
	LimitedByBudget HistoryLimit = "budget"
	LimitedByDisk   HistoryLimit = "disk"
	LimitedByMemory HistoryLimit = "memory"
)

// A Reach says how far back a node's old versions go.
type Reach struct {
	// Seconds is the time within which every change can be undone.
	Seconds int64 `json:"seconds"`
	// Whole is set if no horizon has ever been moved.
	Whole bool `json:"whole,omitempty"`
	// Away is set if some within that time may be only on a node that is down, and Lost if histories list earlier ones that no node has.
	Away bool `json:"away,omitempty"`
	Lost bool `json:"lost,omitempty"`
	// LimitedBy is set while a version is missing that is younger than the retention.
	LimitedBy HistoryLimit `json:"limited_by,omitempty"`
}

// A historyUse is what a node's old versions take, and what is left.
type historyUse struct{ bytes, indexBytes, freeBytes int64 }

func (s *Store) historyUse() historyUse {
	use := historyUse{indexBytes: s.blobs.MemoryBytes(), freeBytes: s.freeBytes.Load()}
	for _, r := range s.replicas() {
		_ = r.with(func() { // a replica that has gone counts for nothing
			use.bytes += r.at.historyBytes
			use.indexBytes += r.pages.revisions.Bytes() / int64(max(1, s.pageBytes())) * bytesPerPage
		})
	}
	return use
}

// historyRoom returns the most that old versions may take now, and what sets that.
func (b *Budgets) historyRoom(use historyUse) (room int64, limit HistoryLimit) {
	// They take no more than they leave free. That also holds for each of several nodes on one disk.
	room, limit = (use.bytes+use.freeBytes-spareDiskBytes)/2, LimitedByDisk
	if inMemory := float64(use.bytes) * float64(b.MemoryBytes/historyShare) / float64(use.indexBytes); use.bytes > 0 && inMemory < float64(room) {
		room, limit = int64(inMemory), LimitedByMemory
	}
	if b.MaxHistoryBytes < room {
		room, limit = b.MaxHistoryBytes, LimitedByBudget
	}
	return max(room, b.HistoryBytes), limit
}

// reach returns how far back the replicas' old versions go, given the latest of their horizons.
func (s *Store) reach(latest cluster.Stamp) Reach {
	age := max(0, s.Directory.Stamp().Time-latest.Time)
	reach := Reach{Seconds: int64(age / time.Second), Whole: latest.Position == 0}
	if limit, known := s.historyLimit.Load().(HistoryLimit); known && !reach.Whole && age < s.HistoryRetention {
		reach.LimitedBy = limit
	}
	return reach
}

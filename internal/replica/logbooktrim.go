package replica

import (
	"bytes"
	"context"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/core/record"
	"readgate/internal/storage/pebbledb"
)

// The record of commits reaches back only as far as its shortest logbook, so a node cuts all of its
// logbooks at one log time. Decisions may always have half of the budget. So sessions with very
// many reads push out older read sets, and do not shorten the feed of changes.

const (
	// A cut takes this part of a track's span, as a divisor. Each looks into every logbook, so they should be few.
	cutsPerSpan = 32
	// Budgets.RecordBytes over agelessShare is kept past the retention, so a quiet cluster knows what its old documents rest on.
	agelessShare = 8
	// Budgets.RecordBytes over garbageShare may be dropped before its disk is freed.
	garbageShare = 8
	// sheetsPerLock bounds the time for which a cut has a replica's lock.
	sheetsPerLock = 1024
)

// RecordUsage is what a node holds of the record of commits.
type RecordUsage struct {
	Bytes int64 `json:"bytes"`
	// It has every commit of its partitions after Since, which is about Seconds ago.
	Since   readgate.Position `json:"since"`
	Seconds int64             `json:"seconds"`

	trackBytes [record.Tracks]int64
}

// RecordUsage returns what the node holds of the record of commits, as of the replicas' last checkpoints.
func (s *Store) RecordUsage() (u RecordUsage) {
	var horizon record.Horizon
	for _, r := range s.replicas() {
		_ = r.with(func() { // a replica that has gone counts for nothing
			horizon = horizon.Join(*r.logbook.horizon.Load())
			for t, bytes := range r.at.logbook.bytes {
				u.Bytes, u.trackBytes[t] = u.Bytes+bytes, u.trackBytes[t]+bytes
			}
		})
	}
	age := s.Directory.Stamp().Time
	if horizon = s.AboveFloor(horizon); horizon.Position > 0 {
		age = max(0, time.Since(time.UnixMilli(horizon.WallMillis)))
	}
	u.Since, u.Seconds = horizon.Position, int64(age/time.Second)
	return u
}

// AboveFloor moves a horizon past the latest restore or loss. A floor is a reading of the clock, unless some clock was wrong.
func (s *Store) AboveFloor(h record.Horizon) record.Horizon {
	if m := s.Directory.Map(); m != nil && m.Settings.Floor > h.Position {
		return h.Join(record.Horizon{Position: m.Settings.Floor, WallMillis: min(cluster.ClockTime(m.Settings.Floor).UnixMilli(), time.Now().UnixMilli())})
	}
	return h
}

// trimRecord drops the sheets that are past the retention or the budget.
func (s *Store) trimRecord(ctx context.Context) {
	now := time.Duration(s.logTime.Load())
	for u := s.RecordUsage(); u.Bytes > s.RecordBytes/agelessShare && ctx.Err() == nil; u = s.RecordUsage() {
		t, keptFor := record.Decisions, max(s.HistoryRetention, timing.MinHistoryAge)
		if u.Bytes > s.RecordBytes {
			if keptFor = timing.MinHistoryAge; u.trackBytes[t] <= s.RecordBytes/2 {
				t = record.ReadSets
			}
		}
		oldest := s.oldestSheet(t, now)
		through := oldest + (now-oldest)/cutsPerSpan
		if now-through < keptFor {
			return
		}
		if s.cutRecord(ctx, t, through); s.droppedSheetBytes > s.RecordBytes/garbageShare {
			s.droppedSheetBytes = 0
			s.bells.reclaim.ring()
		}
	}
}

// reclaimSheets frees the disk of dropped sheets, until ctx ends. Left to itself, the database would keep
// one and a half times the budget in them. A compaction of their range rewrites only keys.
func (s *Store) reclaimSheets(ctx context.Context) {
	lower, _ := sheetBounds(0)
	_, upper := sheetBounds(cluster.MaxPartitions - 1)
	for s.bells.reclaim.await(ctx) && wait.For(ctx, s.CheckpointEvery) { // by then the database has the deletions
		_ = s.db.Compact(ctx, lower, upper, false) // a failure of the disk has been reported
	}
}

// oldestSheet returns a log time that is no later than that of any of a track's saved sheets.
func (s *Store) oldestSheet(t record.Track, now time.Duration) time.Duration {
	for _, r := range s.replicas() {
		now = min(now, r.logbook.oldest[t])
	}
	return now
}

// cutRecord drops a track's sheets that end by a log time. Read sets go with their commits.
func (s *Store) cutRecord(ctx context.Context, first record.Track, through time.Duration) {
	for _, r := range s.replicas() {
		for t := first; t < record.Tracks; t++ {
			for r.logbook.oldest[t] <= through && ctx.Err() == nil {
				r.dropSheets(t, through)
			}
		}
	}
}

// dropSheets deletes some of a track's sheets that end by a log time, in the batch for the next
// checkpoint. The caller does not hold mu.
func (r *replica) dropSheets(t record.Track, through time.Duration) {
	l := &r.logbook
	var keys [][]byte
	var freed int64
	var last sheetEnd
	l.oldest[t] = through + 1
	lower, upper := appendSheetKey(nil, r.number, t, l.dropped[t]+1), appendSheetKey(nil, r.number, t, afterAll)
	err := pebbledb.ScanKeys(r.store.db, lower, upper, func(key []byte, sheetBytes int) bool {
		end := sheetEndOf(key)
		if end.logTime > through || len(keys) == sheetsPerLock {
			l.oldest[t] = end.logTime
			return false
		}
		keys, freed, last = append(keys, bytes.Clone(key)), freed+recordBytes(sheetBytes), end
		return true
	})
	gone := r.with(func() {
		if !r.check(err) || keys == nil {
			return
		}
		//sim:probe record trimmed
		//sim:plant silent-trim false
		if t == record.Decisions {
			l.raiseHorizon(last.Horizon)
		}
		for _, key := range keys {
			r.delete(key)
		}
		r.at.logbook.bytes[t] -= freed
		r.store.droppedSheetBytes += freed
		l.dropped[t] = last.Position
	})
	if gone != nil {
		l.oldest[t] = through + 1
	}
}

// Package quota keeps one team from taking what the others need: the space under a folder, and a holder's rate of requests.
//
// Neither is part of the order. The leader checks nothing for them, and a cluster without quotas does no work.
package quota

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
)

// A gateway trusts its last count of a folder for as long as the whole cluster would need to fill the room
// that was left. So a folder with room is seldom counted, and one near its limit is counted for each commit that adds to it.
const (
	fastestBytes, fastestShards = 1e9, 1e5 // in a second
	maxCountAge                 = 10 * time.Second
	// minCountGap bounds the work that a team at its limit can cause.
	minCountGap = 20 * time.Millisecond
)

// A Change is what a write adds to its shard's folders, which may be negative.
type Change struct {
	Shard string
	replica.FolderSize
}

// Space enforces the limits of folders on one gateway.
type Space struct {
	// Count returns a folder's usage, with every commit that was answered before the call.
	Count   func(ctx context.Context, folder string) (replica.FolderSize, error)
	current atomic.Pointer[folders]
}

type folders struct {
	of   cluster.Quotas
	list []*folder
}

type folder struct {
	name     string
	limits   []cluster.Quota
	last     atomic.Pointer[count]
	counting chan struct{} // a lock
}

type count struct {
	replica.FolderSize
	// hidden is the part of that which is taken to lie in the partitions that are missing.
	hidden replica.FolderSize
	began  time.Time
	// askedBytes and askedShards are what this gateway's commits have asked to add since. A few large ones can outrun the fastest rates.
	askedBytes, askedShards atomic.Int64
}

// ask notes what a commit would add, and returns the sum of all that have.
func (c *count) ask(m cluster.Measure, added int64) int64 {
	if m == cluster.Shards {
		return c.askedShards.Add(added)
	}
	return c.askedBytes.Add(added)
}

func (s *Space) foldersOf(quotas cluster.Quotas) []*folder {
	if known := s.current.Load(); known != nil && known.of == quotas {
		return known.list
	}
	next := &folders{of: quotas}
	all, _ := quotas.Parse() // the map has only valid ones
	for _, q := range all {
		if q.Measure == cluster.Rate {
			continue
		}
		if n := len(next.list); n == 0 || next.list[n-1].name != q.Of {
			next.list = append(next.list, &folder{name: q.Of, counting: make(chan struct{}, 1)})
		}
		f := next.list[len(next.list)-1]
		f.limits = append(f.limits, q)
	}
	s.current.Store(next)
	return next.list
}

// Used returns the part of a usage that a measure is of.
func Used(u replica.FolderSize, m cluster.Measure) int64 {
	if m == cluster.Shards {
		return u.Shards
	}
	return u.Bytes
}

// Check returns the refusal of a commit that would add to a folder and leave it over a limit. If it needs
// a count, one that began after since will do, and it calls beforeWaiting.
func (s *Space) Check(ctx context.Context, quotas cluster.Quotas, changes []Change, since time.Time, beforeWaiting func()) (*readgate.Refusal, error) {
	now := time.Now()
	for _, f := range s.foldersOf(quotas) {
		var growth replica.FolderSize
		for _, change := range changes {
			if strings.HasPrefix(change.Shard, f.name) {
				growth.Add(change.FolderSize)
			}
		}
		for _, q := range f.limits {
			added := Used(growth, q.Measure)
			if added <= 0 || f.last.Load().leavesRoom(q, added, now) {
				continue
			}
			beforeWaiting()
			c, err := s.countSince(ctx, f, since)
			if err != nil {
				return nil, err
			}
			if c.ask(q.Measure, added); Used(c.FolderSize, q.Measure)+added > q.Limit {
				return &readgate.Refusal{Code: readgate.OverQuota, Detail: fmt.Sprintf(
					"This commit would take %q over its quota of %s, and nothing was written: delete or shorten shards there, or stop and tell your operator.", f.name, q.Amount())}, nil
			}
		}
	}
	return nil, nil
}

func (c *count) leavesRoom(q cluster.Quota, added int64, now time.Time) bool {
	if c == nil {
		return false
	}
	age, fastest := max(0, now.Sub(c.began)), Used(replica.FolderSize{Bytes: fastestBytes, Shards: fastestShards}, q.Measure)
	return age < maxCountAge && float64(q.Limit-Used(c.FolderSize, q.Measure)-c.ask(q.Measure, added)) >= age.Seconds()*float64(fastest)
}

// countSince returns a count that began no earlier than some time. Commits that wait together share one.
func (s *Space) countSince(ctx context.Context, f *folder, since time.Time) (*count, error) {
	select {
	case f.counting <- struct{}{}:
		defer func() { <-f.counting }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if last := f.last.Load(); last != nil && last.began.After(since) {
		return last, nil
	} else if last != nil {
		wait.For(ctx, minCountGap-time.Since(last.began))
	}
	began := time.Now()
	usage, err := s.Count(ctx, f.name)
	if err != nil {
		return nil, err
	}
	next := &count{FolderSize: usage, hidden: f.last.Load().hiddenFrom(usage), began: began}
	next.Add(next.hidden)
	f.last.Store(next)
	return next, nil
}

// hiddenFrom returns what a later count leaves out. Whatever a folder seems to lose when partitions go missing is taken
// to be in those, and nothing changes there until they are back. So an outage makes no room.
func (c *count) hiddenFrom(later replica.FolderSize) replica.FolderSize {
	switch {
	case c == nil || later.Missing == 0:
		return replica.FolderSize{}
	case later.Missing == c.Missing:
		return c.hidden
	}
	return replica.FolderSize{Bytes: max(0, c.Bytes-later.Bytes), Shards: max(0, c.Shards-later.Shards)}
}

// EachCounted visits the limits of the folders that this gateway has counted, with what it last found.
func (s *Space) EachCounted(quotas cluster.Quotas, visit func(q cluster.Quota, used int64)) {
	for _, f := range s.foldersOf(quotas) {
		for _, q := range f.limits {
			if last := f.last.Load(); last != nil {
				visit(q, Used(last.FolderSize, q.Measure))
			}
		}
	}
}

// Limits reports whether a shard lies in a folder that has a quota.
func (s *Space) Limits(quotas cluster.Quotas, shard string) bool {
	return slices.ContainsFunc(s.foldersOf(quotas), func(f *folder) bool { return strings.HasPrefix(shard, f.name) })
}

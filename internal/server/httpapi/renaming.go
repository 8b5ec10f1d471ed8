package httpapi

import (
	"sync/atomic"
	"time"
)

// A proxy's key belongs to a session. So a repeat that is named otherwise than its
// first copy would be applied again, or be told that nothing was done.

// renamings knows by when the cluster's naming had last been changed.
type renamings struct{ last atomic.Pointer[renaming] }

type renaming struct {
	changes uint64
	heard   time.Time
}

// heardOf returns when a request first met a count of changes, or the zero time if that is 0.
func (r *renamings) heardOf(changes uint64) time.Time {
	if changes == 0 {
		return time.Time{}
	}
	last := r.last.Load()
	if last == nil || last.changes < changes {
		last = &renaming{changes, time.Now()}
		r.last.Store(last) // a race only makes it later
	}
	return last.heard
}

// mayRepeatFromBefore reports whether the request is a write that a proxy may have sent once already, before a time.
func (x *exchange) mayRepeatFromBefore(t time.Time) bool {
	return x.caller.Arrived.Before(t) && x.needsSession() && x.proxyKey() != "" && x.caller.Arrived.Before(x.conn.Arrived())
}

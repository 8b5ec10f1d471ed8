// Package observe counts what the read rules would have done to the commits that were
// applied in observe mode.
//
// Each such commit has an event with a Report of one. The replicas of its session's partition add
// those up, so a commit is counted once whichever nodes fail. The counts are evidence for an operator, and decide nothing.
package observe

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"readgate"
)

// The most sessions that are counted by name.
const (
	MaxSessionsOfPartition = 64
	MaxSessionsOfCluster   = 4096
)

// A Finding is what one scope would have made of a commit.
type Finding struct {
	// Verdict is 0 if that cannot be told.
	Verdict readgate.Verdict
	// Name is the first shard or listing that would have rejected the commit, and By the session that had moved it.
	Name, By string
}

// Findings has a Finding for each scope.
type Findings [readgate.ScopeCommit + 1]Finding

// Counts says how one scope would have judged some commits.
type Counts struct {
	Commits      int `json:"commits"`
	StaleRead    int `json:"stale_read"`
	UnreadTarget int `json:"unread_target"`
	Pruned       int `json:"session_pruned"`
}

// Rejected returns the number of commits that would have failed.
func (c Counts) Rejected() int { return c.StaleRead + c.UnreadTarget + c.Pruned }

func (c *Counts) count(v readgate.Verdict) {
	if v != 0 {
		c.Commits++
	}
	switch v {
	case readgate.StaleRead:
		c.StaleRead++
	case readgate.UnreadTarget:
		c.UnreadTarget++
	case readgate.ReadsLost:
		c.Pruned++
	case readgate.Accepted, readgate.NotYourTurn:
	}
}

func (c *Counts) add(other Counts) {
	c.Commits += other.Commits
	c.StaleRead += other.StaleRead
	c.UnreadTarget += other.UnreadTarget
	c.Pruned += other.Pruned
}

// Rejections are those that one scope would have given one session.
type Rejections struct {
	Count int   `json:"count"`
	Last  Cause `json:"last,omitzero"`
}

// A Cause is why a commit would have been rejected.
type Cause struct {
	Time time.Time     `json:"time"`
	Code readgate.Code `json:"code"`
	Name string        `json:"name,omitzero"` // of a shard, or a listing's prefix and a star
	By   string        `json:"by,omitzero"`
}

func (r *Rejections) add(other Rejections) {
	r.Count += other.Count
	if other.Last.Time.After(r.Last.Time) {
		r.Last = other.Last
	}
}

func rejectionsOf(f Finding, now time.Time) Rejections {
	if f.Verdict == 0 || f.Verdict == readgate.Accepted {
		return Rejections{}
	}
	return Rejections{1, Cause{now, f.Verdict.Code(), f.Name, readgate.ShowSession(f.By)}}
}

// A Session is one that some scope would have rejected.
type Session struct {
	Name         string     `json:"name"`
	ScopeSession Rejections `json:"scope_session"`
	ScopeCommit  Rejections `json:"scope_commit"`
}

// A Report covers the commits that were observed under one version of the cluster's rules.
type Report struct {
	Version uint64 `json:"settings_version"`
	// First and Last are when the first and the last commit were counted.
	First time.Time `json:"first,omitzero"`
	Last  time.Time `json:"last,omitzero"`
	// ScopeSession leaves out commits that were made in scope commit, since their
	// sessions no longer had the earlier reads that it would judge them by.
	ScopeSession Counts `json:"scope_session"`
	ScopeCommit  Counts `json:"scope_commit"`
	// Sessions has those with the most rejections first.
	Sessions []Session `json:"sessions"`
	// Trimmed is set if sessions with few rejections have been left out. The totals include them.
	Trimmed bool `json:"trimmed,omitzero"`
}

// ReportOf returns the report of one commit, which was judged at some time under a version of the rules.
func ReportOf(version uint64, now time.Time, session string, f *Findings) *Report {
	one := Report{Version: version, First: now, Last: now}
	one.ScopeSession.count(f[readgate.ScopeSession].Verdict)
	one.ScopeCommit.count(f[readgate.ScopeCommit].Verdict)
	if one.ScopeSession.Rejected()+one.ScopeCommit.Rejected() > 0 {
		one.Sessions = []Session{{session, rejectionsOf(f[readgate.ScopeSession], now), rejectionsOf(f[readgate.ScopeCommit], now)}}
	}
	return &one
}

// A Counter adds up reports. Its zero value is ready.
type Counter struct {
	report   Report // but for its sessions
	sessions map[string]Session
}

// Add takes in a report, unless that is empty or of earlier rules. The first of later rules starts the count anew.
func (c *Counter) Add(other *Report, maxSessions int) {
	r := &c.report
	switch {
	case other.First.IsZero() || other.Version < r.Version:
		return
	case r.First.IsZero() || other.Version > r.Version:
		*r, c.sessions = Report{Version: other.Version, First: other.First}, map[string]Session{}
	}
	if other.First.Before(r.First) {
		r.First = other.First
	}
	if other.Last.After(r.Last) {
		r.Last = other.Last
	}
	r.ScopeSession.add(other.ScopeSession)
	r.ScopeCommit.add(other.ScopeCommit)
	r.Trimmed = r.Trimmed || other.Trimmed
	for _, s := range other.Sessions {
		known := c.sessions[s.Name]
		s.ScopeSession.add(known.ScopeSession)
		s.ScopeCommit.add(known.ScopeCommit)
		c.sessions[s.Name] = s
	}
	if len(c.sessions) > maxSessions {
		for _, s := range c.ranked()[maxSessions/2:] {
			delete(c.sessions, s.Name)
		}
		r.Trimmed = true
	}
}

func (c *Counter) ranked() []Session {
	return slices.SortedFunc(maps.Values(c.sessions), func(a, b Session) int {
		return cmp.Or(b.ScopeSession.Count+b.ScopeCommit.Count-a.ScopeSession.Count-a.ScopeCommit.Count, cmp.Compare(a.Name, b.Name))
	})
}

// Report returns the count so far.
func (c *Counter) Report() Report {
	r := c.report
	r.Sessions = c.ranked()
	return r
}

package main

// A stale accept passes only under the conditions of an open bug or a limit, as docs/known-issues.md, docs/guarantees.md
// and the bug's record give them. They are all here. nearmiss.go has a history for each, and others that lack one condition.

import (
	"cmp"
	"slices"
)

const (
	reachedNoNode = "LIMIT commit-delayed-in-network: a retry passed whose first copy reached no node"
	heldInNetwork = "LIMIT commit-delayed-in-network: the network was losing a commit's packets"
	hiddenCopy    = "LIMIT kb7: a retry passed on a read that a rejection had named, and its first copy's node was away"
	twoSetbacks   = "LIMIT kb7: a retry passed after replaced reads had cost two attempts, and its first copy's node was away"
	hiddenSibling = "KNOWN kb7: a retry passed after its session's later write, and its first copy's node was away"
	hiddenBlind   = "LIMIT kb7: a blind write passed on a later fetch, and its first copy's node was away"
	closeFetch    = "LIMIT kb8: a fetch that was answered just after a commit's first byte helped it"
	answerOnWay   = "LIMIT kb8: a fetch whose answer the network was losing helped a commit"
	lostAnswer    = "LIMIT kb9: a fetch that got no answer permitted a write that was not stale, and its node was away"
	noticeUnsent  = "LIMIT kb11: a cancellation reached no node"
	noticeHidden  = "LIMIT kb11: a cancellation got no 202, its node was away, and a rejection had named the read"
	lateCreate    = "LIMIT kb12: a create that came after its sibling's accept went unchecked"
	silentAgent   = "LIMIT silent-agent-commits-after-lift"
)

// These are the windows of delivery.md, "What stays uncertain". dating is the clocks' error and joined packets, and
// answering is a verdict's way back and a stall in the last write.
const dating, answering = 20e3 + 30e3, 50e3 + 100e3

// left is when a request's first bytes had surely left, or its end if none did.
func (o *Op) left() int64 { return cmp.Or(o.Wrote, o.T1) }

// mayHaveDecided reports whether a copy of an accepted commit can be the one that was applied.
func (o *Op) mayHaveDecided() bool { return o.unsure() || o.Status == 200 && !o.Replayed }

// misdated says why an accepted commit can have been dated after some event, though early says that some of its copies left
// before that. It gives hidden if it takes a node that was away, and nothing unless each of those copies is accounted for.
func (t timeline) misdated(copies []*Op, early func(*Op) bool, hidden string) (why string) {
	for _, first := range copies {
		switch {
		case !early(first):
		case first.Status == notSent:
			why = cmp.Or(why, reachedNoNode)
		case t.has(first.Node, unheard, first.T0, first.left()+1) && first.T1-first.T0 > dating:
			why = cmp.Or(why, heldInNetwork)
		case hidden != "" && slices.ContainsFunc(copies, func(o *Op) bool { return o != first && o.mayHaveDecided() && !early(o) && t.hides(first, o) }):
			why = hidden
		default:
			return ""
		}
	}
	return why
}

// staleRetry says why a commit can have passed on a fetch that came after its first copy. forgiven is kb7's case if
// the session had no cause to keep the replaced read, and is otherwise empty. The caller checks that the fetch was current.
func (t timeline) staleRetry(copies []*Op, fetch *Op, forgiven string) string {
	return t.misdated(copies, func(o *Op) bool { return o.T0 < fetch.T0 }, forgiven)
}

// lostNotice says why a commit can have passed on a fetch that had been cancelled.
func (t timeline) lostNotice(notice *Op, copies []*Op, named bool) string {
	switch {
	case notice.Status == notSent:
		return noticeUnsent
	case notice.failed() && t.has(notice.Node, unheard, notice.T0, notice.left()+1):
		return noticeUnsent
	case notice.failed() && named && slices.ContainsFunc(copies, func(o *Op) bool { return o.mayHaveDecided() && t.hides(notice, o) }):
		return noticeHidden
	}
	return ""
}

// unwitnessed reports whether a fetch that got no answer can have counted as delivered for a commit.
// The caller checks that the shard had not changed since.
func (t timeline) unwitnessed(fetch *Op, copies []*Op) bool {
	unserved := slices.ContainsFunc(t, func(a *Op) bool {
		return a.Node == fetch.Node && a.Note == dead && a.Heal != 0 && a.Heal < fetch.T0 && a.T1 > fetch.T1
	})
	return fetch.Status == lost && !unserved && slices.ContainsFunc(copies, func(o *Op) bool { return o.mayHaveDecided() && o.T0 > fetch.T0 && t.hides(fetch, o) })
}

// permitted is unwitnessed for any of a session's fetches of a shard, which must have been of the version that the commit replaced.
func (w *world) permitted(fetches []*Op, shard string, c *commit) bool {
	return slices.ContainsFunc(fetches, func(f *Op) bool {
		return f.Shard == shard && w.version(shard, c.pos-1).pos <= w.ceiling(f.T1) && w.away.unwitnessed(f, c.attempts)
	})
}

// shows reports whether a fetch's answer had the version that a commit was accepted on.
func (w *world) shows(fetch *Op, shard string, c *commit) bool {
	v := w.version(shard, c.pos-1)
	return fetch != nil && (fetch.Status == 200 || fetch.Status == 304 || fetch.Status == 404) && (fetch.Ver == v.pos || fetch.Ver < 0 && !v.exists)
}

// precedes returns a test of whether a copy had arrived, beyond any doubt of its date, before another commit was decided.
func (w *world) precedes(sibling *commit) func(*Op) bool {
	return func(o *Op) bool { return w.ceiling(o.left()+dating) < sibling.pos }
}

// excuse counts a stale accept that has a reason, and is otherwise a violation.
func (v *Verdict) excuse(promise, why, format string, a ...any) {
	if v.hold(promise, why != "", format, a...) {
		v.Notes[why]++
	}
}

func when(ok bool, why string) string {
	if ok {
		return why
	}
	return ""
}

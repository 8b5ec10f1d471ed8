package gateway

import (
	"errors"
	"strings"

	"readgate/internal/core/judge"

	"readgate"
)

// A commit that gets 429, 503 or no answer in time is sent again with its key. Its plan is as old as its
// first copy, but its session may have fetched a newer version meanwhile. So a gateway does two things:
//
//   - It keeps the key's first arrival in its arrival.Table until a copy gets a final answer, and dates every copy by that.
//   - After a 503 it goes on judging the commit, and stores the outcome if that is a rejection. That is
//     for a copy that goes to another node. It never applies the commit, whose client may have given up.
//
// Both are lost with the process, and the second may come too late.

// hasCopies reports whether the commit is an agent's and has a key, so that its client may send it again. Each sending is a copy.
func (w *witness) hasCopies() bool {
	return w.clientKey != "" && w.intent.Policy != judge.Force && w.intent.Policy != judge.RejectOnly
}

// recallFirstCopy dates the commit by an earlier copy, if there was one, and lets later ones be dated by it.
// It is called again when the span is fixed.
func (w *witness) recallFirstCopy() {
	if w.hasCopies() && w.g.arrivals.Date(w.keyHash, w.digest, &w.span) {
		w.dropBarrier() // that barrier, and any reads that it holds, are for this copy's later arrival
	}
	if w.unparsed != nil {
		w.unparsed.Read()
		w.unparsed = nil
	}
}

// noteEnd updates the table of arrivals once the commit has ended. After a 401, a 429 or a 503 the entry
// stays for the retry. Any other answer removes it. It reports whether to pursue the commit.
func (w *witness) noteEnd(err error) (pursue bool) {
	r, _ := errors.AsType[*readgate.Refusal](err)
	switch {
	case !w.hasCopies():
	case r != nil && (r.Code == readgate.Unavailable || r.Code == readgate.Overloaded || r.Code == readgate.InternalError || r.Code == readgate.Unauthorized):
		return w.g.arrivals.Refuse(w.session, w.keyHash, w.digest, w.span, r.Code == readgate.Unavailable && w.checkRoom() == nil)
	default:
		w.g.arrivals.Decide(w.keyHash)
	}
	return false
}

// standIn has a new witness take the place of one whose commit is to be pursued. Its own writes have no content.
func (w *witness) standIn(first *witness) {
	w.clientKey, w.key, w.keyHash, w.digest, w.request = strings.Clone(first.clientKey), first.key, first.keyHash, first.digest, first.requestDigest()
	w.intent.Policy, w.intent.Key, w.intent.Internal, w.intent.Digest = judge.RejectOnly, w.key, false, w.digest
	w.span.Reached(first.span.From())
}

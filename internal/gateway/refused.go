package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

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

const (
	// maxPursuedWrites bounds the refused commits that are still being judged, by their writes.
	maxPursuedWrites = 1 << 10
	// pursueFor is the longest outage that they wait for.
	pursueFor = 10 * time.Minute
)

// hasCopies reports whether the commit is an agent's and has a key, so that its client may send it again. Each sending is a copy.
func (c *commit) hasCopies() bool {
	return c.Key != "" && !c.Forced && !c.onlyRejects
}

// recallFirstCopy dates the commit by an earlier copy, if there was one, and lets later ones be dated by it.
// It is called again when the span is fixed.
func (c *commit) recallFirstCopy() {
	if c.hasCopies() && c.arrivals.Date(c.keyHash, c.digest, &c.span) {
		c.dropBarrier() // that barrier, and any reads that it holds, are for this copy's later arrival
	}
	if c.Unread != nil {
		c.Unread.Read()
		c.Unread = nil
	}
}

// noteEnd updates the table of arrivals once the commit has ended. After a 429 or a 503 the entry
// stays for the retry. Any other answer removes it.
func (c *commit) noteEnd(err error) {
	r, _ := errors.AsType[*readgate.Refusal](err)
	switch {
	case !c.hasCopies():
	case r != nil && (r.Code == readgate.Unavailable || r.Code == readgate.Overloaded || r.Code == readgate.InternalError):
		c.arrivals.NoteUndecided(c.session, c.keyHash)
		if c.arrivals.Refuse(c.keyHash, c.digest, c.span, r.Code == readgate.Unavailable && c.checkRoom() == nil) {
			c.pursue()
		}
	default:
		c.arrivals.Decide(c.keyHash)
	}
}

// pursue goes on judging a commit that has got 503, if there is room. It does not wait.
func (c *commit) pursue() {
	g, writes := c.Gateway, int64(max(1, len(c.Writes))) // a take may have chosen none yet
	if g.pursuedWrites.Add(writes) > maxPursuedWrites {
		g.pursuedWrites.Add(-writes)
		return
	}
	request := CommitRequest{Session: strings.Clone(c.CommitRequest.Session), Named: c.Named, Scope: c.Scope, Observe: c.Observe, Echo: c.Echo, Arrived: c.firstByte(&c.span)}
	for _, w := range c.Writes {
		kept := readgate.Write{Shard: strings.Clone(w.Shard), Kind: w.Kind, Add: w.Add, Whole: w.Whole, From: strings.Clone(w.From)}
		if w.Kind == readgate.TakeLine { // its text says which read it repeats
			kept.Edits = []readgate.Replacement{{Old: strings.Clone(w.Edits[0].Old)}}
		}
		request.Writes = append(request.Writes, kept)
	}
	if c.Take != nil {
		request.Writes, request.Take = nil, c.Take
	}
	again := g.newCommit(request)
	again.Key, again.key, again.digest, again.onlyRejects = strings.Clone(c.Key), c.key, c.digest, true
	again.room.request = c.requestDigest() // its own writes have no content
	again.span.Reached(c.span.From())
	go func() {
		defer g.pursuedWrites.Add(-writes)
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), pursueFor)
		defer cancel()
		again.beforeWaiting()
		if again.err = again.barrier.Await(ctx); again.err == nil {
			again.err = again.begin(ctx)
		}
		_, _ = again.run(ctx) // a retry gets the stored rejection as a replay
	}()
}

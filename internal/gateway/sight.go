package gateway

// A command-line tool lists a folder to show it, and also to find what to copy. This file says what a model can be taken to know.

import (
	"context"

	"readgate"
)

// Sight says whether a model sees the names in a listing.
type Sight uint8

const (
	// Seen is for a listing that a model or a program has asked for.
	Seen Sight = iota
	// MaybeSeen is for a request that a tool also sends for its own ends. It replaces a stale listing only after a
	// rejection, so that the agent has heard of the change whatever the tool shows, and wherever its run ends.
	MaybeSeen
	// Unseen is for one that the tool never shows.
	Unseen
)

// judgeSight returns the sight by which a listing that has been weighed is to be settled.
func (r *Reading) judgeSight(ctx context.Context, request *ListRequest) Sight {
	if request.Sight == Seen || r.alone || !r.needsProof && !r.g.BehindHTTPProxy() {
		return Seen
	}
	stake, known := r.stake(true)
	if !known {
		return Unseen
	} else if !stake.Replaces {
		return Seen
	}
	switch changed := r.folderVersion(ctx, request.Session, stake); {
	case changed <= stake.Oldest:
		return Seen
	case r.g.runs.toldStale(r.session, r.read.Subject) > stake.Oldest:
	case changed > r.decided: // a commit that was decided after the change was rejected for it
		return Unseen
	}
	return request.Sight
}

type sessionsFolder struct{ session, folder readgate.ID }

// noteStale remembers the listings that a rejection names, since their folders may change again before a tool lists them.
func (r *toolRuns) noteStale(session readgate.ID, stale []readgate.ShownRead) {
	for i := range stale {
		if s := &stale[i]; s.Listing && s.Question == "" {
			r.mu.Lock()
			r.told.Put(sessionsFolder{session, s.ID()}, readgate.Position(s.Current))
			r.mu.Unlock()
		}
	}
}

// toldStale returns the version of a folder for which this node has last rejected a session, or 0.
func (r *toolRuns) toldStale(session readgate.ID, folder readgate.Subject) readgate.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	version, _ := r.told.Get(sessionsFolder{session, folder.ID()})
	return version
}

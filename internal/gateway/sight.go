package gateway

// A command-line tool lists a folder to show it, and also to find what to copy. This file says what a model can be taken to know.

import "context"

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
	case changed > r.decided: // a commit that was decided after the change was rejected for it
		return Unseen
	}
	return request.Sight
}

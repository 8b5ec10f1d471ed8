package gateway

// A command-line tool lists a folder to show it, and also to find what to copy. This file says what a model can be taken to know.

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/arrival"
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
	// Unfollowed is Unseen for a run whose end no node will see. It needs a prompt fetch of something that is new in its folder.
	Unfollowed
)

// IsUnfollowed reports whether a read that is delivered must be left to SettleUnlessDecided.
func (r *Receipt) IsUnfollowed() bool { return r.sight == Unfollowed }

// judgeSight returns the sight by which a listing that has been weighed is to be settled.
func (r *Reading) judgeSight(ctx context.Context, request *ListRequest) Sight {
	if request.Sight == Seen || r.alone || !r.needsProof && !r.proxied {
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
	case request.Sight == Unfollowed:
		r.needsProof, r.provable = false, true // the download is that proof
		return Unfollowed
	case r.wasRejectedFor(ctx, stake.Oldest):
		return request.Sight
	}
	return Unseen
}

func staleListingTag(session readgate.ID, folder readgate.Subject) arrival.Tag {
	return arrival.StaleListing.Tag(xxh3.Hash(session[:]), xxh3.HashString(folder.Name))
}

// namesChangeSince reports whether one of some rejections has named a later version of a folder than a listing's.
func namesChangeSince(listed readgate.Position, rejections []arrival.Doubt) bool {
	return slices.ContainsFunc(rejections, func(d arrival.Doubt) bool { return readgate.Position(d.Sighting.Reached) > listed })
}

// noteStale remembers the listings that a rejection names. Other nodes ask for that. They are also told of
// a second rejection for one listing, since they do not wait for the answers of a node that is far away.
func (r *toolRuns) noteStale(session readgate.ID, stale []readgate.ShownRead) {
	for i := range stale {
		if s := &stale[i]; s.Listing && s.Question == "" {
			now, tag := time.Now(), staleListingTag(session, s.Subject)
			named := arrival.Sighting{Kind: arrival.StaleListing, Reached: uint64(s.Current), Stage: arrival.Stopped}
			if namesChangeSince(readgate.Position(s.Version), r.arrivals.Heard(now, []arrival.Tag{tag})) {
				r.arrivals.SightAndShare(now, tag, named)
			} else {
				r.arrivals.Sight(now, tag, named, nil)
			}
		}
	}
}

// wasRejectedFor reports whether any node is known to have rejected the session for an earlier listing of this one's folder.
func (r *Reading) wasRejectedFor(ctx context.Context, listed readgate.Position) bool {
	tag := staleListingTag(r.session, r.read.Subject)
	if namesChangeSince(listed, r.g.arrivals.Heard(time.Now(), []arrival.Tag{tag})) {
		return true
	}
	rejections, _ := r.g.Sightings(ctx, tag) // if it fails, the listing replaces nothing
	return namesChangeSince(listed, rejections)
}

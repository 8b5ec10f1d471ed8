package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// A ReadRequest asks for the current version of a shard on a session's behalf.
type ReadRequest struct {
	Session string
	Named   Named
	Shard   string
	// Question, if set, asks for a part. The content is then that part, and Reading.Part says whether there is one.
	Question readgate.Question
	// Head marks a HEAD. It counts as a read, but replaces none and does not
	// entitle the session to write the shard.
	Head bool
	// Bare is set with Head if the answer has none of the content, not even a range.
	Bare bool
	// Conditional is set if the content may be left out of the answer. It asks for Reading.Held.
	Conditional bool
	// Dealt is set if the reader of a list may be shown which entries are on offer to others. The content is then not the stored one.
	Dealt bool
	// Proxied is set if an HTTP proxy takes the answer, so that there can be no proof of its delivery.
	Proxied bool
	// DiffFrom is set if the answer may be a diff from that version, which the session holds.
	DiffFrom readgate.Shown
	// Call, if set, is the ID by which the client can cancel the request. Senders then find a notice that no node has identified.
	Call    event.CallID
	Senders event.Senders
	// Encoded is set if the content will be encoded or compared. Large content is then charged for that, and comes in one piece.
	Encoded bool
	// Arrived is the earliest time at which the request's first byte may have come. Zero is now.
	Arrived time.Time
	// Sharer is set if the goroutines that call BeginRead and FinishRead have other requests.
	Sharer Sharer
	// Joins is set if the caller of BeginRead asks whether the read LacksGuess, and if so has it Join a later round.
	Joins bool
	// Trail, if set, is told where the time goes.
	Trail *trail.Trail
}

// A ListRequest asks for one page of the names under a prefix.
type ListRequest struct {
	Session string
	Named   Named
	Prefix  string
	After   string // the last name of the page before; empty for the first page
	Limit   int
	// Stem, if set, is Prefix and the start of a name in that folder. Only names that start so are shown.
	Stem string
	// Shallow is set if the session will be shown each subfolder as one name, and go on after all that is in it.
	Shallow bool
	// Proxied is as in a ReadRequest.
	Proxied bool
	// Sight says whether a model will see the names.
	Sight Sight
	// Call, if set, is the ID by which the client can cancel the request. Senders then find a notice that no node has identified.
	Call    event.CallID
	Senders event.Senders
	// Arrived is as in a ReadRequest.
	Arrived time.Time
}

// A Page is part of a listing, in byte order.
type Page struct {
	Shards   []string
	More     bool
	Position readgate.Position // at which those were the names
}

// A CommitRequest asks for writes to be applied together. Each names a
// different shard. The gateway keeps none of its memory after Commit returns, except a Take and each Addition.
type CommitRequest struct {
	Session string
	Named   Named
	Scope   readgate.Scope
	Key     string // the idempotency key, if any
	Writes  []readgate.Write
	// Take, if set, stands in place of the writes. FetchTaken makes the answer to one that is accepted.
	Take *readgate.Take
	// CommandKey stands in for a Key that is empty. An operator's command or a proxy makes it up for its own repeats. The
	// client cannot ask for its outcome, and so can still call the commit off by hanging up, as one without a key.
	CommandKey string
	// Call, if set, is the ID by which the client can cancel the request.
	Call event.CallID
	// Echo, if set, says that the plan rests on what the rejection with this offer showed.
	Echo event.OfferID
	// AskForVersions is set if the client is a model, which can be asked to name the version that a write rests on.
	AskForVersions bool
	// Proxied is as in a ReadRequest, for the answer to a take.
	Proxied bool
	// Forced marks an operator's commit, which rests on no reads, waits for no
	// turn and may replace any shard. Session must be one that never reads. Unless it is the system's, quotas hold.
	Forced bool
	// OverDamage is set if what its Puts replace may be unreadable, so that it is not to be fetched for a delta.
	OverDamage bool
	// RestoreFloor, in a commit of RestoreSession, is the floor that its run began with. It is refused once another run has raised that.
	RestoreFloor readgate.Position
	// Observe puts the commit in observe mode, even if the cluster is not.
	Observe bool
	// Arrived is as in a ReadRequest.
	Arrived time.Time
	// Unread, if set, is the request's place among those that the node has yet to read. The gateway
	// gives it up once the table of arrivals has the commit's key.
	Unread *arrival.Unread
	// Source, if set, finds what has come from the same sender to nodes that could not identify it.
	Source arrival.Source
	// MayBeRest is set if its content may have been read from a stream, and nothing proves that it is whole.
	MayBeRest bool
	// Short, if not nil, is content that has passed for whole only because this node has heard of no other upload.
	Short ShortBody
	// Arrival is set if the request had to wait for anything after its first byte.
	Arrival *Arrival
	// HungUp, if set, reports whether the client is seen to have gone.
	HungUp func() bool
	// Quiet is set, with HungUp, if the request's connection had been silent for long before it.
	Quiet Connection
	// Right, if set, must still hold at the commit's place in the order.
	Right submit.Right
	// Revokes are the tokens that the writes withdraw. No change that one of them allows is placed afterwards.
	Revokes []sequencer.Token
	// Sharer and Trail are as in a ReadRequest. Without a Waker the commit is parked only in rounds.
	Sharer Sharer
	Waker  Waker
	Trail  *trail.Trail
}

// A Connection is one on which the network may have held a request back.
type Connection interface {
	// QuietSince returns when its last answer was complete.
	QuietSince() time.Time
	// AwaitHangUp returns once a hang-up that is right behind the request would have been seen.
	AwaitHangUp(context.Context)
}

// A ResetRequest declares that a session's memory is gone. Its fields are as in a CommitRequest.
type ResetRequest struct {
	Session string
	Named   Named
	Scope   readgate.Scope
	// Keep, unless it is nil, names the shards and listings whose reads go on counting.
	Keep []readgate.Subject
	// MustHaveRead refuses a reset without Keep, as readgate.NotRead, if it has nothing to end. Its key's outcome comes first.
	MustHaveRead bool

	Key     string
	Arrived time.Time
	Arrival *Arrival
	HungUp  func() bool
	Quiet   Connection
	Right   submit.Right
}

// A CopyRequest asks for another session's reads to be added to those of Session. It has no Keep.
type CopyRequest struct {
	ResetRequest
	From string
	// Only, unless it is nil, names the shards and listings whose reads are copied.
	Only []readgate.Subject
}

// A SessionState is what counts for a session now.
type SessionState struct {
	// Reads has each version of a subject that counts, oldest first.
	Reads  []session.Counted
	Pruned bool

	inherited readgate.Position // see session.View
	parts     []session.Counted // every read of a part, with the version that is stored
	searches  []session.Counted
}

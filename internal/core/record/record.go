// Package record is the record of commits: what it says of each, and what it can be asked.
//
// An accepted commit has one event that describes it, which its gateway makes and its session's partition keeps.
// So the record is replicated, saved and copied with the partitions, and one session's commits are all in one place.
package record

import (
	"time"

	"readgate"
)

// A Commit is an accepted commit.
type Commit struct {
	Position readgate.Position
	// Time is that of the leader's clock.
	Time time.Time
	// Session is the full name; see readgate.ShowSession and readgate.IsSystemSession.
	Session string
	// Forced is set if it was applied with no look at its reads, as an operator's is.
	Forced bool
	// Observed is as in readgate.Outcome.
	Observed readgate.Verdict
	Writes   []Write
	// ReadSet is nil unless it was asked for and is still kept.
	ReadSet *ReadSet
}

// A Write is what a commit did to one shard. The new version is the commit's position.
type Write struct {
	Shard string
	// Before is the version that it followed, as stored. That is a deletion, or 0, unless Existed is set.
	Before           readgate.Position
	Existed, Deleted bool
	// From is the source of a copy, a move or a take, and FromVersion the version that it had. They need version 8.
	From        string
	FromVersion readgate.Position
}

// A ReadSet is the reads that a commit was judged by.
type ReadSet struct {
	// Reads has the oldest read of each subject, in the order of readgate.Subject.Compare.
	Reads []Read
	// Omitted counts the reads for which there was no room, or no longer is.
	Omitted int
	// Unknown is set if the session may have had other reads. Only observe mode accepts such a commit.
	Unknown bool
}

// A Read is a shard, a part or a listing, and the version that was seen.
type Read struct {
	readgate.Read
	// Answer is what a part showed. If it is empty, that is the answer which Version gives.
	Answer readgate.Digest
}

// A Key is an idempotency key that got its outcome: that of a commit, accepted or rejected, a reset, a fork or a join.
type Key struct {
	Position readgate.Position
	// Partition is its session's.
	Partition int
	ID        readgate.ID
}

// A Retirement is the end of some epochs in one partition; see event.Spent.
type Retirement struct {
	Position  readgate.Position
	Partition int
	Epochs    []readgate.Epoch
}

// A Query asks for the commits after a position.
type Query struct {
	// After and Through bound the positions. If Through is 0, it is the present.
	After, Through readgate.Position
	Filter
	// ReadSets asks for those too, and Keys for a page's Keys and Retirements, which no filter applies to.
	ReadSets, Keys bool
	// Limit is the most positions that a page has. 0 stands for MaxLimit. Large commits make shorter pages.
	Limit int
	// Wait is how long to wait for something to give, if there is nothing yet.
	Wait time.Duration
}

// MaxLimit is the highest Query.Limit.
const MaxLimit = 10_000

// A Filter chooses commits. The zero value takes all that write an agent's shard.
type Filter struct {
	// Session, if set, is one session's full name. That takes only one partition.
	Session string
	// SessionPrefix is what the session's name must begin with.
	SessionPrefix string
	// Prefix is what a shard's name must begin with. A commit is given with only those of its writes.
	Prefix string
	// System lets the system's own shards pass too.
	System bool
}

// A Page is all that a query finds after its After, up to and including Through, each once and in order.
// It may be empty though there is more. The next query's After is this Through.
type Page struct {
	Commits     []Commit
	Keys        []Key
	Retirements []Retirement
	Through     readgate.Position
	// More is set if Through is short of the query's, or of the present as it was when the query began.
	More bool
}

// Empty reports whether the page has nothing but its Through.
func (p *Page) Empty() bool { return len(p.Commits)+len(p.Keys)+len(p.Retirements) == 0 }

// A Ref names a commit.
type Ref struct {
	Position readgate.Position
	// Session may be left out. Every partition is then searched, which is 256 times the work.
	Session string
}

// A Reach says how far back the record goes.
type Reach struct {
	// Since is the lowest After that a query may have.
	Since readgate.Position
	// Time is about when that position was given out. It is zero if the record goes back to the cluster's founding.
	Time time.Time
	// Head is the present: no commit that was answered before the question is later.
	Head readgate.Position
}

package readgate

import (
	"slices"
	"strings"
)

// A WriteKind says how a write changes its shard.
type WriteKind uint8

// The kinds of write.
const (
	Put    WriteKind = iota // replace the content
	Append                  // add to its end
	Edit                    // replace passages of it
	Delete
	Add      // change an integer in it
	TakeLine // make its one edit in some line that has the old text; it must be alone in its commit
	Insert   // add lines after one that is given by its number
	Merge    // apply a JSON Merge Patch
	Patch    // apply a JSON Patch
)

// A Write is one shard's part of a commit.
type Write struct {
	Shard string
	Kind  WriteKind
	// ContentType is the new type. If it is empty, the shard keeps its own.
	ContentType string
	Content     []byte        // of a Put, an Append or an Insert; or the text of a Merge or a Patch
	Edits       []Replacement // of an Edit, applied in order
	Add         *Addition     // of an Add
	Line        int           // that an Insert follows; 0 is the start
	// From, if set, makes a Put a copy of that shard: of its content, and of its type unless ContentType is given.
	From string
	// FromCondition, if set, must hold for that shard.
	FromCondition *Condition
	// Whole marks a Merge or a Patch that replaces the whole document, or names an item by its index.
	Whole bool
	// Text marks a Put whose content is UTF-8 whatever its type says, as an Append's and an Edit's always is.
	Text bool
	// Literal is set if the write's author has said that Content is meant exactly as it is.
	Literal bool
	// Exact is set if its client takes any other stored text than Content for a failure. It is then never merged, nor cleared of marks.
	Exact  bool
	Doubts Doubts
	// Condition, if set, must hold for the shard as it stands.
	Condition *Condition
	// RestsOn, if set, is the version that the write's author says it has read, or 0 if it found none.
	RestsOn *Position
	// Trash, if set, has the same commit put the version that the write replaces in the trash.
	Trash Trash
	// Purge has a forced Delete also erase the content of all earlier versions. It needs PurgeVersion.
	Purge bool
}

// A Trash says for how long the trash keeps what a write replaces.
type Trash uint8

// The choices.
const (
	NoTrash           Trash = iota
	TrashUntilExpired       // for the cluster's --trash-retention
	TrashUntilPurged
)

// ReplacesWhole reports whether rule 12 takes the write for one that replaces all of its shard.
// A line's number or an item's index is of one version only, so a write that names one cannot be made on a newer text.
func (w *Write) ReplacesWhole() bool {
	//sim:plant insert-on-newer-text false 3
	//sim:plant index-on-newer-text false 4
	return w.Kind == Put || w.Kind == Delete || w.Kind == Insert || w.Whole
}

// ChangesBase reports whether the write is made from the content of the version that it follows.
func (w *Write) ChangesBase() bool { return w.Kind != Put && w.Kind != Delete }

// IsPatch reports whether the write is a JSON Patch or a JSON Merge Patch.
func (w *Write) IsPatch() bool { return w.Kind == Merge || w.Kind == Patch }

// Bytes returns the size of the write's content and edits.
func (w *Write) Bytes() int {
	size := len(w.Content)
	for _, e := range w.Edits {
		size += len(e.Old) + len(e.New)
	}
	return size
}

// Clone returns a write whose names, content and edits share no memory with this one's.
func (w *Write) Clone() *Write {
	clone := *w
	clone.Shard, clone.From, clone.ContentType = strings.Clone(w.Shard), strings.Clone(w.From), strings.Clone(w.ContentType)
	clone.Content, clone.Edits = slices.Clone(w.Content), slices.Clone(w.Edits)
	for i, e := range clone.Edits {
		clone.Edits[i] = Replacement{strings.Clone(e.Old), strings.Clone(e.New)}
	}
	return &clone
}

// Doubts is a set of things that a write may have been meant as. The state of its shard decides whether it is refused.
type Doubts uint8

// The doubts.
const (
	MayBeBase64   Doubts = 1 << iota // a model was shown the shard in base64, and writes it back so
	MayBeDiff                        // the content is to be applied to the shard, and not to replace it
	MayAddItem                       // the request adds an item to a collection, as a POST does in many services
	MayNotBeMerge                    // only its shape says that a patch is a merge patch
)

// A Replacement swaps Old, which must occur exactly once, for New.
type Replacement struct{ Old, New string }

// An Addition changes the integer at a JSON pointer. The sum must keep to the bounds that are set.
type Addition struct {
	Pointer string `json:"pointer"`
	Amount  int64  `json:"amount"`
	Min     *int64 `json:"min,omitzero"`
	Max     *int64 `json:"max,omitzero"`
}

// A Take moves any one shard from beneath a folder to the same name beneath another.
type Take struct{ From, To string }

// A Condition is the If-Match and If-None-Match of a write.
type Condition struct{ Match, NoneMatch *Versions }

// Unchanged returns the condition that a shard is still at a version, which may be
// its deletion, or 0 if it has never existed.
func Unchanged(version Position, exists bool) *Condition {
	return &Condition{Match: &Versions{List: []Position{version}, Absent: !exists}}
}

// Versions is a set of entity tags. Any stands for "*".
type Versions struct {
	Any  bool
	List []Position
	// Absent lets a shard that does not exist match by its version. No header can ask for that.
	Absent bool
}

// A Verdict is how a commit was decided.
type Verdict uint8

// The verdicts. All but Accepted are rejections.
const (
	Accepted Verdict = iota + 1
	StaleRead
	UnreadTarget
	NotYourTurn
	// ReadsLost is only ever an Outcome's Observed. Outside observe mode it is the refusal SessionPruned.
	ReadsLost
	// These two tell the session a fact, which then counts as a read.
	OutOfBounds
	NothingToTake
)

var verdictCodes = [...]Code{
	Accepted: "accepted", StaleRead: "stale_read", UnreadTarget: "unread_target", NotYourTurn: "not_your_turn", ReadsLost: SessionPruned,
	OutOfBounds: "out_of_bounds", NothingToTake: "nothing_to_take",
}

// Code returns the verdict's name in answers.
func (v Verdict) Code() Code { return verdictCodes[v] }

// An Outcome is a decided commit. Its idempotency key gives the same one again.
type Outcome struct {
	Verdict  Verdict
	Position Position
	Stale    []ShownRead // for StaleRead
	Shards   []string    // for UnreadTarget, NotYourTurn and OutOfBounds
	ToRead   []string    // for UnreadTarget: those of Shards whose writes need a read
	Taken    string      // for an accepted take: the shard's new name, or the new line
	Replayed bool
	// Merged are the shards of an accept whose Puts were merged. NotMerged says, in a StaleRead, why one was not.
	Merged    []string
	NotMerged string
	// Undelivered is set in a rejection if the session has fetched something that it names, and its client did not show that it took the answer.
	Undelivered bool
	// Cancelled is set in a rejection if the latest read of something that it names may have been undone by its client's cancellation.
	Cancelled bool
	// Observed is set if the commit was accepted in observe mode. It is the verdict that
	// it would otherwise have had, and Stale and Shards are that verdict's.
	Observed Verdict
	Crowd    *Crowd // for Accepted; operators are shown it
	Copied   Copied // for a fork or a join
}

// Copied is what a fork or a join has done.
type Copied struct {
	Reads int `json:"copied"`
	// Pruned is set if the session is pruned now, because the one that they came from was, or because they are too many.
	Pruned bool `json:"pruned,omitzero"`
}

// A Stale is a counted read whose subject has moved on.
type Stale struct {
	Read
	Current Position
	By      string // the session that moved it
}

// A Crowd is a sign that several agents use one session's name. The session fetched a shard
// many times, and has since replaced it Writes times in a row without fetching it again.
type Crowd struct {
	Shard  string
	Writes int
}

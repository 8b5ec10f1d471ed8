package arrival

import (
	"readgate"
	"readgate/internal/base/assert"
)

// An Entry is what a node knows of a request that may be a commit, and has no outcome yet.
type Entry struct {
	Span Span // which is open
	// Sender is a hash of the token and the session's name as the request states them.
	// A node can work it out before it knows whether the token is good, or whose it is.
	Sender uint64
	// Origin, unless it is 0, is one of the sender's Source.Origins. A retry with another token finds an unread request by it.
	Origin uint64
	// Session is set once the node has identified the sender.
	Session readgate.ID
	// Path is a hash of the path. It tells apart senders whose sessions are named in a way that the node has yet to learn.
	Path uint64
	// IsPost is set for an MCP post, whose keys are in its body. Length is then that of the body, or -1 if it is chunked.
	IsPost bool
	Length int
}

// A state says how much is known of an entry that is no longer [Unread] or [Hidden]. Those two are types of their own, since
// a connection holds them. The only change of state is to named, when a retry shows the session.
type state uint8

const (
	// A keyed entry has a sender and a key. It is pipelined, waits for the cluster's tokens or settings, or was refused for want of them.
	keyed state = iota + 1
	// A named entry has a session and a key, and so is known to be a copy of every commit that has the same.
	named
)

// stateWith returns the state of an entry for one of its request's keys.
func (e *Entry) stateWith(key string) state {
	assert.That(key != "", "a commit without a key has no copies")
	assert.That(!e.Span.Closed(), "an entry has only the start of its span")
	if e.Session == (readgate.ID{}) {
		return keyed
	}
	return named
}

// A clue is the Tag that the table files an entry under while its session or its key is unknown. For example, a node may refuse a
// commit before it knows whose the token is. It then stores the arrival under the sender, path and key, which the retry has too.

func (e *Entry) keyClue(sender uint64, key string) Tag { return CopiesFrom(sender, e.Path, key) }

// lengthClue is for a post that ended before it had shown all its keys.
func (e *Entry) lengthClue(sender uint64, length int) Tag {
	assert.That(e.IsPost, "only a post has keys in its body")
	return tagBySender(readgate.ID{1}, sender, e.Path^uint64(length))
}

// sendersOf returns those under which a request is filed whose keys are not known.
func sendersOf(sender, origin uint64) []uint64 {
	if origin == 0 {
		return []uint64{sender}
	}
	return []uint64{sender, origin}
}

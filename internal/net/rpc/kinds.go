package rpc

import "readgate/internal/net/transport"

// A Kind is a type of message between nodes. Its number is part of the wire
// format: add new kinds at the end.
type Kind uint8

// Every message that nodes send.
const (
	beat    Kind = iota // left to the transport, which counts its own frames under it
	failure             // the error of a call

	Raft           // between members of the sequencer
	Heartbeat      // a node's report to the members
	HeartbeatReply // the answer to a heartbeat, and a new leader's announcement
	Submission     // a gateway's operations, to the leader
	Verdicts       // the results of a submission
	Feed           // committed events, for a node that is no member
	Subscribe      // the same, to be pushed as they commit
	Push           // some of those
	Command        // an operator's request to remove a node, drain it or give it the lead
	Vouch          // an operator's word for a node's disk
	Found          // an operator's command to found the cluster

	View      // a session's reads and a key's outcome
	Heads     // current versions
	Revisions // what makes up one version's content
	History   // a shard's retained versions
	Names     // part of a listing
	Stage     // store a blob
	Staged    // whether a blob that was sent has been stored
	Blob      // fetch blobs
	Pin       // begin a partition's copy
	Copy      // a page of that

	Attachment // the lists of a long outcome

	Turn      // a session's step on a hot shard, answered when it may go on
	TurnNews  // a step that does not wait
	HotShards // the shards whose steps the leader wants to hear of
	Queues    // those shards' queues, for an operator

	Hold     // keep the history that a snapshot needs
	Snapshot // the versions that stood at a position
	Spent    // the idempotency keys that have been used
	Advance  // an operator's step in a restore

	Survey // what a node has seen, for the dashboard

	SentSet // the fetches that a gateway has accounted for, to the members
	Witness // the same, to another gateway

	Contents // what makes up several shards' current versions

	Rules    // a change of the cluster's rules, to the leader
	Observed // a partition's count of commits in observe mode

	Pasts     // several sessions' states and keys, for a gateway to keep
	NodeNames // the part of a listing that is in several of a node's partitions
	Stake     // what hangs on the delivery of a fetch
	Versions  // many shards' current versions
	News      // whose the latest events of some partitions were

	Refusal // the answer to a heartbeat from a process that may not speak for its node

	probing // whether a call is still to be answered; see watch.go
	alive   // the answer to that, on the control lane

	Tokens // a request to fetch the table of tokens again
	Marks  // the tombstones that a damaged replica lacks

	Parcel   // the claims of a stored bundle's submissions, from its relay to the leader
	Returned // their results
	Relay    // a gateway's submission, to its relay
	Relayed  // the relay's word that it has passed one on, or will not
	Bundle   // a new bundle, from its relay to a holder
	Stored   // the holder's word that it is on disk
	Bundles  // those that a holder lacks

	Rotation // a step in replacing the cluster's secret
	Ability  // the latest version that a process can speak
	Finalize // an operator's command to speak a later version, to the leader

	Usage     // what a folder holds in a partition
	NodeUsage // the same, in several of a node's partitions
	Demand    // a node's requests from holders that have a rate, to the leader
	Ping      // an empty call, to time

	Record     // part of a partition's record of commits
	NodeRecord // the same, of several of a node's partitions
	Search     // what a search finds in some shards

	Doubts   // first copies and cancellations that are not in the log, to the members
	RollCall // a question for those that bear on some commits

	Plea // from a node that is out of room, to every node

	Consult // a question about tokens that does not go through the log

	Deal   // an open entry of a list for one of its readers, from the leader
	Undeal // the news that the reader has written that list

	Losers // the sessions that have begun to wait for turns, from the leader

	Tally // sent only by release 9, which does without an answer

	EmptyPast // whether a session is new

	Places // the attempts that a node has let in, to those that are overloaded

	Canvass // sent only by release 9; see rollcall/release9.go
	Declare // likewise, and left unanswered

	Hurry // a request to a feed's source to push without delay

	Latest // many shards' current versions, with their dates and sizes

	Purges // a partition's, and how far it has been redacted; it needs version 10

	// These three need version 10 too.
	Report  // a node's mark and flags, to the leader
	Summary // all nodes' marks, from the leader
	Claim   // a question to the leader for the nodes that have some flags

	LastPlea // a Plea from a node that has no room for reads either; it needs version 10

	Blame // the session whose request is stopping a node; it needs version 10

	kinds
)

// reply is the bit that marks the answer to a call. The other bits repeat the
// call's kind, so that answers are counted by their purpose too.
const reply Kind = 128

const _ = reply - kinds // fails to compile once a kind would need that bit

// IsReply reports whether k marks the answer to a call.
func (k Kind) IsReply() bool { return k&reply != 0 }

func (k Kind) lane() transport.Lane {
	switch k {
	case Raft, Heartbeat, HeartbeatReply, Refusal, Submission, Verdicts, Parcel, Returned, Relay, Relayed, Bundle, Stored:
		return transport.Control
	case Stage, Staged, Blob, Copy, Attachment, Bundles:
		return transport.Bulk
	default:
		return transport.Query
	}
}

// haste says when a call or its reply should leave. One that is a batch already, or a body, has nothing to gain from waiting for others.
func (k Kind) haste() transport.Haste {
	switch k {
	case Contents, Contents | reply, Search, Search | reply, RollCall, RollCall | reply, Claim, Claim | reply, Canvass | reply, Doubts, Doubts | reply, Stage:
		return transport.Now
	}
	return transport.Gathered
}

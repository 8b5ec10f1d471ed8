package event

import (
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A CallID is the name by which a client can cancel a request with a second
// one, as an MCP client does. It is 0 for a request that has no such name.
// A client that reconnects may use the same ID again.
type CallID uint64

// Fields implements wire.Message.
func (id *CallID) Fields(c *wire.Codec) { wire.Int(c, id) }

// A Call is one request that can be cancelled.
type Call struct {
	ID CallID
	// After is a position that had been reached before the request arrived.
	After readgate.Position
}

// Senders are those under which a node may file a call's notice, if it cannot tell the session. See arrival.Source.
type Senders [2]uint64

// added codes a call as a group of added fields, which is left out if it has no ID.
func (call *Call) added(c *wire.Codec, group uint8) {
	if c.Reading() {
		*call = Call{}
	}
	if c.Added(group, call.ID != 0) {
		call.ID.Fields(c)
		wire.Int(c, &call.After)
	}
}

// A Notice is a client's word that it will ignore the answer to a call.
type Notice struct {
	Call CallID
	// Spent, unless it is zero, makes this a gateway's word instead: the notices
	// for the call from before that log time have now stopped a commit.
	Spent time.Duration
}

// Fields implements wire.Message.
func (n *Notice) Fields(c *wire.Codec) {
	if n.Call.Fields(c); c.Reading() {
		n.Spent = 0
	}
	if c.Added(1, n.Spent != 0) {
		wire.Int(c, &n.Spent)
	}
}

package event

import (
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

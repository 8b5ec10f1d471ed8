package rpc

// Every frame names the version that its sender speaks, and an endpoint takes none of a later version than its
// own. A handshake could not do that job: a cluster moves to a later version while its connections last, and
// nodes store and pass on bytes that they do not decode.

// A Speaker knows which version a node speaks.
type Speaker interface {
	Speaks() uint8
	// CatchUp is told that a peer speaks a later version, and reports whether the node now speaks it too.
	// It may wait for the disk.
	CatchUp(peer string, version uint8) bool
}

// SetSpeaker is called before Start, and before anything is sent. An endpoint that has none speaks version 0.
func (e *Endpoint) SetSpeaker(s Speaker) { e.speaker = s }

// Speaks implements transport.Speaker.
func (e *Endpoint) Speaks() uint8 { return e.speaker.Speaks() }

type unversioned struct{}

func (unversioned) Speaks() uint8              { return 0 }
func (unversioned) CatchUp(string, uint8) bool { return false }

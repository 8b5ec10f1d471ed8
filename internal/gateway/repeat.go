package gateway

// An agent that waits for several locks repeats a refused create of each. If each refusal's read counted for the others,
// none would pass once all were free. But a request that is repeated unchanged was composed before its first copy
// was sent, so it cannot rest on a later unread_target (compare rule 11). Those reads still count for any other commit.
// That holds only within one memory: the next agent of a name may compose the same request from what it has been told itself.

import (
	"crypto/sha256"
	"math"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// An occasion follows the digest in the answer of an unread_target's read. For a take's refusal see takenamed.go.
// The zero value is that of any other.
type occasion struct {
	request string            // the digest of what was refused
	sent    readgate.Position // by which its first copy had arrived
	told    readgate.Position // after which the session first heard that the shard exists
}

// Fields implements wire.Message.
func (o *occasion) Fields(c *wire.Codec) {
	c.String(&o.request)
	wire.Int(c, &o.sent)
	wire.Int(c, &o.told)
}

// occasionOf returns that of a refusal's read.
func occasionOf(r *session.Counted) (o occasion) {
	if len(r.Answer) <= sha256.Size || wire.Unmarshal([]byte(r.Answer[sha256.Size:]), &o) != nil {
		return occasion{}
	}
	return o
}

// requestDigest is the same at every node. It has the session, since a fork's copy of a read is no request of its own.
func (w *witness) requestDigest() string {
	if w.request == "" {
		h := hasher{kind: event.SHA256}
		sum := w.digestBy(h)
		sum = h.hash(append(sum[:], w.session[:]...))
		w.request = string(sum[:])
	}
	return w.request
}

// firstSent returns when a refused copy of the commit's request had arrived, or the end of the order if none is known.
func (w *witness) firstSent() readgate.Position {
	sent := readgate.Position(math.MaxInt64)
	if len(w.occasions) == 0 {
		return sent
	}
	request := w.requestDigest()
	for _, o := range w.occasions {
		if o.request == request && o.sent >= w.view.Reset {
			sent = min(sent, o.sent)
		}
	}
	return sent
}

// addOccasions completes the facts of an unread_target that was decided at a position.
func (w *witness) addOccasions(news []event.Fact, decided readgate.Position) {
	arrived := min(decided, w.view.At)
	o := occasion{request: w.requestDigest(), sent: min(w.view.At, w.firstSent())} // a replayed outcome may be an earlier memory's
	for i := range news {
		o.told = arrived
		if earlier, ok := w.occasions[news[i].Subject.Name]; ok {
			o.told = min(arrived, earlier.told)
		}
		news[i].Answer += readgate.Digest(wire.Marshal(&o))
	}
}

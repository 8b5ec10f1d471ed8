package gateway

import (
	"hash/maphash"
	"sync/atomic"

	"readgate"
	"readgate/internal/core/event"
)

// suspicions has hashes of the fetches that were last taken back without proof.
type suspicions [1 << 12]atomic.Uint64

var suspicionSeed = maphash.MakeSeed()

// repeats notes a fetch, and reports whether its session's last fetch of that version was noted too.
func (s *suspicions) repeats(r *Receipt) bool {
	type fetch struct {
		session readgate.ID
		subject readgate.Subject
		version readgate.Position
	}
	f := fetch{r.session, r.read.Subject, r.again.Version}
	if f.subject.Listing {
		f.version = 0 // each listing has its own
	}
	hash := maphash.Comparable(suspicionSeed, f)
	return s[hash%uint64(len(s))].Swap(hash) == hash
}

// TakeBack says that some reads which were settled as delivered did not reach their client, or may not have.
// They then permit no write, and what they replaced counts again.
//
// Some clients end every connection just as one does that has left an answer unread. So that they get
// through, a fetch of the same version is not taken back twice in a row unless its loss is proved.
func (g *Gateway) TakeBack(proved bool, receipts ...Receipt) {
	for _, r := range receipts {
		if r.again.Fetch && (proved || !g.suspected.repeats(&r)) {
			r.read.Again = &r.again
			g.Sequencer.Post(r.op(event.KindBroken))
		}
	}
}

package gateway

import (
	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/net/wire"
)

// A searchAnswer is what a session keeps of one page.
type searchAnswer struct {
	shown []shownShard
	// through is the last name of a full page, which says nothing of later ones.
	through string
	// version8 says which meaning its glob had. That is no part of the question, so that a search in one meaning replaces that in the other.
	version8 bool
}

type shownShard struct {
	id     readgate.ID
	digest grep.Digest
}

// answerRefused is that of a search that was too large. It has shown nothing, and so is never stale.
const answerRefused readgate.Digest = "refused"

// fields is the answer's disk format. It begins with a byte that neither answerRefused nor session.Mixed does.
func (a *searchAnswer) fields(c *wire.Codec, of *grep.Search) {
	if !c.Added(1, true) {
		c.Fail()
	}
	c.String(&a.through)
	withoutLines := (&grep.Finding{Matches: true}).Digest()
	for i := range wire.Len(c, &a.shown) {
		if c.Array(a.shown[i].id[:]); of.ShowsLines() {
			c.Array(a.shown[i].digest[:])
		} else {
			a.shown[i].digest = withoutLines
		}
	}
	a.version8 = c.Added(2, of.NeedsVersion8())
}

func (a *searchAnswer) encode(of *grep.Search) readgate.Digest {
	c := wire.Writer(nil)
	a.fields(&c, of)
	return readgate.Digest(c.Buffer())
}

func (a *searchAnswer) reaches(name string) bool { return a.through == "" || name <= a.through }

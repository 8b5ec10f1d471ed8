package observe

import (
	"time"

	"readgate/internal/net/wire"
)

// Fields implements wire.Message.
func (r *Report) Fields(c *wire.Codec) {
	wire.Int(c, &r.Version)
	timeFields(c, &r.First)
	timeFields(c, &r.Last)
	for _, counts := range []*Counts{&r.ScopeSession, &r.ScopeCommit} {
		wire.Int(c, &counts.Commits)
		wire.Int(c, &counts.StaleRead)
		wire.Int(c, &counts.UnreadTarget)
		wire.Int(c, &counts.Pruned)
	}
	for i := range wire.Len(c, &r.Sessions) {
		s := &r.Sessions[i]
		c.String(&s.Name)
		s.ScopeSession.fields(c)
		s.ScopeCommit.fields(c)
	}
	c.Bool(&r.Trimmed)
}

func (r *Rejections) fields(c *wire.Codec) {
	wire.Int(c, &r.Count)
	timeFields(c, &r.Last.Time)
	c.String((*string)(&r.Last.Code))
	c.String(&r.Last.Name)
	c.String(&r.Last.By)
}

// timeFields codes a time in microseconds, which keeps the zero time too.
func timeFields(c *wire.Codec, t *time.Time) {
	micros := t.UnixMicro()
	if wire.Int(c, &micros); c.Reading() {
		*t = time.UnixMicro(micros).UTC()
	}
}

package access

import "context"

// A node without a quorum admits operators on its last copy of the table, or on none. A peer may know better.

// EndedElsewhere reports whether a peer knows that a grant's token has been retired or revoked. It needs no quorum.
func (s *Store) EndedElsewhere(ctx context.Context, g *Grant) bool {
	q := question{token: g.source.sum}
	if !g.IsFirst() {
		q.listedMillis = s.lastCopy().asOf.UnixMilli()
	}
	if asked, _ := s.heardEnded.Load(q.token); asked == q.listedMillis {
		return true
	}
	answers, _ := s.consult(ctx, &q)
	for _, a := range answers {
		if a.ended {
			s.heardEnded.Store(q.token, q.listedMillis)
			return true
		}
	}
	return false
}

// knowsEnded goes by clocks, since a saved copy has no position. If they differ, a token that was issued just before an outage may be refused during it.
func (s *Store) knowsEnded(q *question) bool {
	last := s.lastCopy()
	isLater := q.listedMillis > 0 && last.grants != nil && last.asOf.UnixMilli() > q.listedMillis
	return last.retired[q.token] || isLater && last.grants[q.token] == nil
}

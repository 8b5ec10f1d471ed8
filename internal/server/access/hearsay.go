package access

import "context"

// A node without a quorum admits operators on its last copy of the table, or on none. A peer may know better.

// EndedElsewhere reports whether a peer knows that a grant's token has been retired or revoked. It needs no quorum.
func (s *Store) EndedElsewhere(ctx context.Context, g *Grant) bool {
	q := question{token: g.source.sum, issued: !g.IsFirst()}
	if q.issued {
		q.edition = s.lastCopy().edition
	}
	if asked, _ := s.heardEnded.Load(q.token); asked == q.edition {
		return true
	}
	answers, _ := s.consult(ctx, &q)
	for _, a := range answers {
		if a.ended {
			s.heardEnded.Store(q.token, q.edition)
			return true
		}
	}
	return false
}

func (s *Store) knowsEnded(q *question) bool {
	last := s.lastCopy()
	revoked := last.edition > q.edition && last.grants[q.token] == nil
	suspended := last.edition == q.edition && last.edition > 0 && last.suspended[q.token] != nil // by a loss, which makes no edition
	return last.retired[q.token] || q.issued && (revoked || suspended)
}

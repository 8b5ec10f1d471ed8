package monitor

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/node"
)

// Replicas know a session only by the hash of its name. So each node notes the names that its connections bring, as a
// connection changes its session and every few seconds after; see edge.Event.Resumes. All the work is left to the question.

// MaxSessions is the highest limit of a SessionQuery.
const MaxSessions = 1000

// A SessionQuery asks for the sessions that were used last. Its zero values let all pass.
type SessionQuery struct {
	Holder string `json:"holder"`
	// Text is what the name must have, in any case.
	Text string `json:"text"`
	// WithinMillis is how long ago a use or a loss may lie. With Losing it asks instead for those that have lost most.
	WithinMillis int64 `json:"within_ms"`
	Losing       bool  `json:"losing"`
	Limit        int   `json:"limit"`
	// Names, if set, stands for Holder, Text, Losing and Limit.
	Names map[string]bool `json:"names,omitzero"`
}

func (q *SessionQuery) passes(session string) bool {
	if q.Names != nil {
		return q.Names[session]
	}
	return (q.Holder == "" || strings.HasPrefix(readgate.WithoutEpoch(session), q.Holder+"/")) && strings.Contains(strings.ToLower(session), strings.ToLower(q.Text))
}

// first returns the sessions that come first in the query's order, and the number of all.
func (q *SessionQuery) first(all map[string]*Session, limit int) ([]*Session, int) {
	sorted := slices.DeleteFunc(slices.Collect(maps.Values(all)), func(s *Session) bool { return q.Losing && s.Losses == 0 })
	slices.SortFunc(sorted, func(a, b *Session) int {
		if q.Losing && a.Losses != b.Losses {
			return b.Losses - a.Losses
		}
		return cmp.Or(b.LastUse.Compare(a.LastUse), cmp.Compare(a.Name, b.Name))
	})
	return sorted[:min(len(sorted), limit)], len(sorted)
}

// A Session is one row of a list of them.
type Session struct {
	Name string `json:"name"` // in full, as holder/name
	// LastUse may be a few seconds early.
	LastUse time.Time `json:"last_use"`
	// Losses counts its commits that were rejected, or refused for a fault of their own.
	Losses int `json:"losses"`
	// Reads counts the distinct reads that count for it now. It is nil if no replica has answered, or if the session is Pruned.
	Reads  *int `json:"reads"`
	Pruned bool `json:"pruned,omitzero"`
}

// Sessions answers a SessionQuery.
type Sessions struct {
	Sessions []*Session `json:"sessions"`
	// More is set if the limit has left some out.
	More bool `json:"more"`
	// It lacks the uses and losses before Since, when a node started or ran out of room, and those on the Silent nodes.
	Since  time.Time        `json:"since"`
	Silent []cluster.NodeID `json:"silent"`
}

// A use is a session's, on this node.
type use struct {
	session    []byte
	unixMillis int64
}

func (u *use) Fields(c *wire.Codec) {
	c.Bytes(&u.session)
	wire.Int(c, &u.unixMillis)
}

func (m *Monitor) noteUse(session string, at time.Time) {
	m.uses.mu.Lock()
	defer m.uses.mu.Unlock()
	last := m.uses.room(at)
	c := wire.Writer(last.encoded)
	c.String(&session)
	wire.Int(&c, new(at.UnixMilli()))
	last.encoded = c.Buffer()
}

// sessions is this node's answer.
func (m *Monitor) sessions(q *SessionQuery) *Sessions {
	all, answer := map[string]*Session{}, new(Sessions)
	var from time.Time
	if q.WithinMillis > 0 {
		from = time.Now().Add(-time.Duration(q.WithinMillis) * time.Millisecond)
	}
	note := func(name string, at time.Time, losses int) {
		s := all[name]
		if at.Before(from) || s == nil && !q.passes(name) {
			return
		} else if s == nil {
			s = &Session{Name: strings.Clone(name)}
			all[s.Name] = s
		}
		s.merge(&Session{LastUse: at, Losses: losses})
	}
	var u use
	var r Rejection
	usesSince := m.uses.each(&u, func() { note(string(u.session), time.UnixMilli(u.unixMillis), 0) })
	answer.Since = m.rejections.each(&r, func() {
		if !r.Replayed {
			note(r.Session, r.Time, 1)
		}
	})
	if usesSince.After(answer.Since) {
		answer.Since = usesSince
	}
	var count int
	answer.Sessions, count = q.first(all, max(q.Limit, len(q.Names)))
	answer.More = count > len(answer.Sessions)
	return answer
}

func (s *Session) merge(other *Session) {
	if s.Losses += other.Losses; other.LastUse.After(s.LastUse) {
		s.LastUse = other.LastUse
	}
}

// ListSessions asks every node, and then each listed session's replica. It needs no leader.
func ListSessions(ctx context.Context, n *node.Node, q SessionQuery) *Sessions {
	list, nodes := &Sessions{Silent: []cluster.NodeID{}}, n.Status().Nodes
	gather := func(q *SessionQuery) map[string]*Session {
		all := map[string]*Session{}
		for i, r := range askEach(ctx, n, nodes, question{Sessions: q}) {
			if r == nil || r.Sessions == nil { // which release 8 lacks
				list.Silent = append(list.Silent, nodes[i].ID)
				continue
			}
			if list.More = list.More || r.Sessions.More; r.Sessions.Since.After(list.Since) {
				list.Since = r.Sessions.Since
			}
			for _, s := range r.Sessions.Sessions {
				all[s.Name] = cmp.Or(all[s.Name], &Session{Name: s.Name})
				all[s.Name].merge(s)
			}
		}
		return all
	}
	// A session that is among the first on one node may have used others too.
	candidates, count := q.first(gather(&q), 2*q.Limit)
	whole := SessionQuery{WithinMillis: q.WithinMillis, Names: map[string]bool{}}
	for _, s := range candidates {
		whole.Names[s.Name] = true
	}
	if list.Sessions = []*Session{}; count > 0 {
		list.Sessions, _ = q.first(gather(&whole), q.Limit)
	}
	slices.Sort(list.Silent)
	list.Silent, list.More = slices.Compact(list.Silent), list.More || count > q.Limit

	ctx, cancel := context.WithTimeout(ctx, 5*checkTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(16)
	for _, s := range list.Sessions {
		group.Go(func() error {
			vitals, err := n.Gateway().Vitals(ctx, s.Name)
			if s.Name, s.Pruned = readgate.ShowSession(s.Name), vitals.Pruned; err == nil && !s.Pruned {
				s.Reads = &vitals.Room.Used
			}
			return err
		})
	}
	_ = group.Wait() // its row says so
	return list
}

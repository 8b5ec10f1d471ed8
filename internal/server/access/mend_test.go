package access_test

import (
	"context"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

// In a rotten cluster no version up to a position can be read.
type rotten struct {
	*gateway.Gateway
	upTo, lostBefore readgate.Position
}

func (r rotten) LostBefore() readgate.Position { return r.lostBefore }

func (r rotten) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	doc, at, err := r.Gateway.Latest(ctx, shard)
	if doc.Version <= r.upTo {
		return readgate.Document{}, 0, errDown
	}
	return doc, at, err
}

func TestMendingBringsNoEndedTokenBack(t *testing.T) {
	for name, want := range map[string]error{"revoked": errDown, "suspended": access.ErrSuspendedToken} {
		withFleet(t, nodetest.Options{}, func(t *testing.T, f *fleet) {
			follow := func(s *access.Store) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				s.Follow(ctx)
			}
			s, r := f.store(0, ""), rotten{Gateway: f.Nodes[0].Gateway()}
			token, secret := issue(t, s, "a")
			if follow(s); name == "revoked" { // so the file is out of date
				must(t, access.NewStore(r.Gateway, "").Revoke(t.Context(), token.ID))
			}
			table, _, err := r.Gateway.Latest(t.Context(), readgate.SystemShard("tokens"))
			must(t, err)
			if r.upTo = table.Version; name == "suspended" {
				r.lostBefore = table.Version + 1
			}
			s = access.NewStore(r, "")
			s.KeepIn(f.dir + "/0")
			follow(s)
			authenticate(t, s, secret, want)
		})
	}
}

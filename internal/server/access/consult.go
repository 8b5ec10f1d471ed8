package access

import (
	"context"

	"readgate"
	"readgate/internal/net/wire"
)

// Stores consult each other outside the log, for what they need without a quorum (hearsay.go), and for what no shard may hold (keyring.go).

// A question has a token or some keys.
type question struct {
	token digest
	// A token that is issued, and so no first admin token, is in force in this edition of the table.
	issued  bool
	edition readgate.Position
	keys    []sealingKey
	// copyOf, less one, is an index of heldShards. A copy of that is wanted, from after a position. It needs version 10.
	copyOf int
	after  readgate.Position
}

func (q *question) Fields(c *wire.Codec) {
	c.Array(q.token[:])
	c.Bool(&q.issued)
	wire.Int(c, &q.edition)
	wire.Slice(c, &q.keys)
	if c.Added(1, q.copyOf != 0) {
		wire.Int(c, &q.copyOf)
		wire.Int(c, &q.after)
	}
}

type answer struct {
	ended bool
	keys  []sealingKey
	copy  shardCopy
}

func (a *answer) Fields(c *wire.Codec) {
	c.Bool(&a.ended)
	wire.Slice(c, &a.keys)
	if c.Added(1, a.copy.asOf != 0) {
		a.copy.Fields(c)
	}
}

// consult returns the peers' answers, and whether every member's is among them.
func (s *Store) consult(ctx context.Context, q *question) (answers []answer, complete bool) {
	if s.peers == nil {
		return nil, true
	}
	ctx, cancel := briefly(ctx, 2*refreshTimeout)
	defer cancel()
	encoded, complete := s.peers.Consult(ctx, wire.Marshal(q))
	for _, e := range encoded {
		var a answer
		if wire.Unmarshal(e, &a) == nil {
			answers = append(answers, a)
		}
	}
	return answers, complete && len(answers) == len(encoded)
}

func (s *Store) answer(encoded []byte) ([]byte, error) {
	var q question
	if err := wire.Unmarshal(encoded, &q); err != nil {
		return nil, err
	}
	if q.copyOf != 0 {
		return wire.Marshal(new(s.copies.copyFor(&q))), nil
	}
	if q.token != (digest{}) {
		return wire.Marshal(&answer{ended: s.knowsEnded(&q)}), nil
	}
	s.keyring.add(q.keys...)
	return wire.Marshal(&answer{keys: s.keyring.all()}), s.keyring.save()
}

package access

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/recent"
)

// Names are stored, and shown to other tokens, so none may have a token in it. A name such as org_ and an ID
// in base32 only has the form of one. The table tells them apart.

const secretBytes = len(SecretPrefix) + 26

// Betrays reports whether a name has a token in it that the node's copy of the table lists or trusts, or is the
// node's first admin token, which an operator may have given any form. Settle makes the copy new enough.
func (s *Store) Betrays(name string) bool {
	if s.isFirst(name) || slices.ContainsFunc(jwtsIn(name), func(jwt string) bool { return s.lastCopy().isTrusted(jwt) }) {
		return true
	}
	return slices.ContainsFunc(lookalikes(name), func(sum digest) bool {
		table := s.lastCopy()
		return table.grants[sum] != nil || table.suspended[sum] != nil || table.retired[sum] || s.firstOf(sum) != nil
	})
}

// hide is Redact for a name that is shown to an agent. An earlier release took tokens for names.
func (g *Grant) hide(name string) string {
	if g.source.store == nil || g.source.store.Betrays(name) {
		return Redact(name)
	}
	return name
}

// lookalikes returns the digests of the parts of a name that have a token's form.
func lookalikes(name string) (sums []digest) {
	if HasSecret(name) {
		for _, part := range secretForm.FindAllString(name, -1) {
			if sums = append(sums, digestOf(part)); len(part) > secretBytes {
				sums = append(sums, digestOf(part[:secretBytes]))
			}
		}
	}
	return sums
}

// settled has the lookalikes that the node met before it last fetched the table. Secrets are random, so none becomes a token later.
type settled struct {
	mu   sync.Mutex
	sums recent.Map[digest, bool]
}

// IsSettled reports whether Betrays can miss no new token in a name.
func (s *Store) IsSettled(name string) bool {
	return !slices.ContainsFunc(lookalikes(name), func(sum digest) bool {
		s.settled.mu.Lock()
		defer s.settled.mu.Unlock()
		_, met := s.settled.sums.Get(sum)
		return !met
	})
}

// Settle fetches the table, unless a name is settled, or the copy is newer than a time by which the name had come.
func (s *Store) Settle(ctx context.Context, name string, came time.Time) error {
	if s.IsSettled(name) {
		return nil
	}
	if err := s.refreshAtOnce(ctx, came); err != nil {
		return err
	}
	s.settled.mu.Lock()
	defer s.settled.mu.Unlock()
	for _, sum := range lookalikes(name) {
		s.settled.sums.Put(sum, true)
	}
	return nil
}

package access

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"readgate/internal/net/wire"
	"readgate/internal/storage/durable"
)

// Nodes may have different first admin tokens, and do while that is being replaced. So they tell each other their sealing keys.

// maxKeys is room for every node of a large cluster to have had several tokens of its own.
const maxKeys = 4096

// A keyring has the sealing keys that a node knows. Its file has them sealed under the node's own.
type keyring struct {
	mu   sync.Mutex
	own  *sealingKey  // nil if the node has no first admin token
	keys []sealingKey // it only grows, and has own

	told atomic.Pointer[sealingKey] // own, once a peer has it

	saving sync.Mutex
	file   string
	saved  keyringState
}

// A keyringState changes whenever its keyring does.
type keyringState struct {
	own  *sealingKey
	keys int
}

func (r *keyring) state() keyringState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return keyringState{r.own, len(r.keys)}
}

func (r *keyring) all() []sealingKey {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.keys)
}

func (r *keyring) add(keys ...sealingKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		if len(r.keys) < maxKeys && !slices.Contains(r.keys, key) {
			r.keys = append(r.keys, key)
		}
	}
}

func (r *keyring) setOwn(key sealingKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.own = &key; !slices.Contains(r.keys, key) {
		r.keys = append(r.keys, key)
	}
}

// keepIn passes over a file that is missing, damaged or under a token that the node does not know. Peers have its keys too.
func (r *keyring) keepIn(file string) {
	r.file = file
	var kept answer
	sealed, _ := os.ReadFile(file)
	for _, key := range r.all() {
		if plain, err := key.cipher().Open(nil, nil, sealed, nil); err == nil && wire.Unmarshal(plain, &kept) == nil {
			r.add(kept.keys...)
		}
	}
}

// save returns once the keys are on the disk, if there are any besides the node's own, and it has one.
func (r *keyring) save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	now := r.state()
	if r.file == "" || now.own == nil || now.keys == 1 || now == r.saved {
		return nil
	}
	err := durable.WriteFile(r.file, now.own.cipher().Seal(nil, nil, wire.Marshal(&answer{keys: r.all()}), nil), 0o600)
	if err == nil {
		r.saved = now
	}
	return err
}

// tradeKeys gives the node's keys to its peers, takes theirs, and reports whether every member took part.
func (s *Store) tradeKeys(ctx context.Context) (complete bool) {
	r := &s.keyring
	own := r.state().own
	answers, complete := s.consult(ctx, &question{keys: r.all()})
	for _, a := range answers {
		r.add(a.keys...)
	}
	_ = r.save() // the next trade tries again, and peers have them meanwhile
	if complete || len(answers) > 0 {
		r.told.Store(own)
	}
	return complete
}

// keyFor returns the key under which to write some signers, or nil if there is none. It first tells a new one to the peers.
// A retired token may be in other hands, so its key is taken only for want of any other.
func (s *Store) keyFor(ctx context.Context, d *draft, signers []*Signer) *sealingKey {
	isSealed := slices.ContainsFunc(signers, (*Signer).isSealed)
	own := s.keyring.state().own
	isRetired := func(key sealingKey) bool { return d.hasRetired(key.token) }
	ownWillDo := own != nil && !isRetired(*own)
	if !ownWillDo || own != s.keyring.told.Load() {
		s.tradeKeys(ctx)
	}
	all := s.keyring.all()
	switch inForce := slices.DeleteFunc(slices.Clone(all), isRetired); {
	case ownWillDo, own != nil && len(inForce) == 0:
		return own
	case len(inForce) > 0:
		return &inForce[len(inForce)-1]
	case len(all) > 0:
		return &all[len(all)-1]
	case isSealed:
		return new(sealingKey) // which hides nothing, but lets those that are sealed stay so
	}
	return nil
}

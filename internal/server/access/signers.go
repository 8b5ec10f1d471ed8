package access

// An S3 client never sends its secret. It signs with it, and a token's hash cannot check that. So the cluster
// keeps each token's sigv4.Root, sealed, in readgate.SignersShard, which is in no backup and no listing. A root only
// tells which token made a signature. What that token allows is in the table, as for any other request.
//
// The shard is written only in the table's own commits, so a copy of it is current while the table's version stands.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/server/sigv4"
)

// keptEnded is how many roots outlast their tokens. An agent is then told that its token is revoked, and not that it signs wrongly.
const keptEnded = 4096

// A Signer is a token that may have made an S3 signature.
type Signer struct {
	token digest
	sigv4.Signer
	sealed []byte // in place of the root, if the node lacks its key
}

func (s *Signer) isSealed() bool { return s.sealed != nil }

func newSigner(secret string) *Signer {
	return &Signer{token: digestOf(secret), Signer: sigv4.Signer{Root: sigv4.RootOf(secret)}}
}

// A signerList has those of a version of the table, or of a later one, oldest first.
type signerList struct {
	table readgate.Position
	keys  int // how many the node had to open them with
	all   []*Signer
}

// signersAfter returns the list that goes with a draft, given the one before.
func (d *draft) signersAfter(old []*Signer) []*Signer {
	listed := make(map[digest]bool, len(d.Entries))
	for _, e := range d.Entries {
		listed[digest(e.SHA256)] = true
	}
	var kept []*Signer
	ended := 0
	for _, s := range slices.Backward(old) {
		if !listed[s.token] {
			ended++
		}
		if listed[s.token] || ended <= keptEnded {
			kept = append(kept, s)
		}
	}
	slices.Reverse(kept)
	return append(kept, d.signers...)
}

// signers is what a node knows of them. An access key names a session, and not its token, so a node has to search for that.
type signers struct {
	first     atomic.Pointer[Signer] // of the node's first admin token
	list      atomic.Pointer[signerList]
	found     atomic.Pointer[Signer] // by the last search; a fleet's sessions mostly share a token
	searching chan struct{}          // a lock, so that wrong signatures take one core at most
	senders   lanes                  // of those who wait for that
	trading   singleflight.Group

	mu    sync.RWMutex
	byKey recent.Map[string, *Signer] // nil for an access key that has signed with no token
	// foundLately ends with found. It is replaced, and never changed.
	foundLately []*Signer
}

// signersOf returns the list for a version of the table.
func (s *Store) signersOf(ctx context.Context, table readgate.Position) (*signerList, error) {
	keys := s.keyring.state().keys
	if list := s.signers.list.Load(); list.table >= table && (list.keys == keys || !slices.ContainsFunc(list.all, (*Signer).isSealed)) {
		return list, nil
	}
	doc, _, err := s.copies.latest(ctx, heldSigners)
	if s.doubt(err); err != nil {
		return nil, err
	}
	if doc.Exists && s.copies.areShared() {
		s.file.keepSigners(doc.Content)
	}
	list := &signerList{table, keys, decodeSigners(doc.Content, s.keyring.all())}
	s.signers.list.Store(list) // if that replaces a newer one, the next caller fetches again
	return list, nil
}

// signerAmong tries the last first.
func signerAmong(signature *sigv4.Signature, signers ...*Signer) *Signer {
	for _, s := range slices.Backward(signers) {
		if s != nil && !s.isSealed() && signature.By(&s.Signer) {
			return s
		}
	}
	return nil
}

// NoSecret is the secret access key that stands for no token.
const NoSecret = "none"

var noSigner = newSigner(NoSecret)

// StandsForNone reports whether a signature that no known token has made is surely not meant as a token's. Once the cluster has
// had tokens, any other secret than NoSecret may be a mistyped one, or one whose root a restore has lost. Call it after FindSigner.
func (s *Store) StandsForNone(signature *sigv4.Signature) bool {
	return s.cache.Load().version == 0 || signature.By(&noSigner.Signer)
}

// KnownSigner is FindSigner, if that can be told at once. Unless a token is required, it
// goes by a copy of the table for an access key that has already been found to sign with none. likely is tried first, and may be nil.
func (s *Store) KnownSigner(signature *sigv4.Signature, likely *Signer, required bool, now time.Time) (_ *Signer, known bool) {
	if signerAmong(signature, likely) != nil {
		return likely, true
	}
	s.signers.mu.RLock()
	last, met := s.signers.byKey.Get(signature.AccessKey)
	s.signers.mu.RUnlock()
	signer := signerAmong(signature, s.signers.first.Load(), s.signers.found.Load(), last)
	if signer != nil {
		if signer != last {
			s.signers.note(signature.AccessKey, signer)
		}
		return signer, true
	}
	cached := s.cache.Load()
	return nil, !required && (met && cached.version == 0 && cached.age(now) < refreshAge || signature.By(&noSigner.Signer))
}

// outlastNoTable returns once no node goes by a copy from before the cluster had a table, by which it would take a new token for none.
func (s *Store) outlastNoTable(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, s.cache.Load().firstMet.Add(refreshAge))
	defer cancel()
	if ctx.Err() == nil && s.peers != nil && s.peers.RefreshTokens(ctx) != nil {
		<-ctx.Done()
	}
}

// FindSigner returns the token that made a signature, be it in force or not.
// It returns nil only from a table fetched after now, so a new token works on every node at once.
// Senders take turns at searching, so one that sends a flood delays another by one search.
func (s *Store) FindSigner(ctx context.Context, signature *sigv4.Signature, sender string, now time.Time) (signer *Signer, err error) {
	search := func(table readgate.Position) error {
		return s.signers.senders.within(ctx, sender, func() (found bool, err error) {
			signer, err = s.search(ctx, signature, table)
			return signer != nil, err
		})
	}
	searched := s.cache.Load().version
	if err = search(searched); signer == nil && err == nil {
		if err = s.refreshAtOnce(ctx, now); err == nil && s.cache.Load().version > searched {
			err = search(s.cache.Load().version)
		}
	}
	if signer == nil && err == nil && s.LacksKey() {
		complete, _, _ := s.signers.trading.Do("", func() (any, error) { return s.tradeKeys(ctx), nil })
		if err = search(s.cache.Load().version); signer == nil && err == nil && !complete.(bool) && s.LacksKey() {
			err = errNoKey
		}
	}
	if err == nil && (signer != nil || s.cache.Load().version == 0) { // a wrong signature must not push out a right one's signer
		s.signers.note(signature.AccessKey, signer)
	}
	return signer, err
}

var errNoKey = &readgate.Refusal{
	Code:   readgate.Unavailable,
	Detail: "This node cannot check every S3 signature until another node answers: send the same request again.",
}

// LacksKey reports whether the root of a token that is in force is still sealed. Call it after FindSigner.
func (s *Store) LacksKey() bool {
	grants := s.cache.Load().grants
	return slices.ContainsFunc(s.signers.list.Load().all, func(signer *Signer) bool { return signer.isSealed() && grants[signer.token] != nil })
}

func (s *Store) search(ctx context.Context, signature *sigv4.Signature, table readgate.Position) (*Signer, error) {
	select {
	case s.signers.searching <- struct{}{}:
		defer func() { <-s.signers.searching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	list, err := s.signersOf(ctx, table)
	if err != nil {
		return nil, err
	}
	signer := signerAmong(signature, list.all...)
	if signer != nil {
		s.signers.noteFound(signer)
	}
	return signer, nil
}

func (s *signers) note(accessKey string, signer *Signer) {
	if ValidSession(accessKey) { // which bounds the memory
		s.mu.Lock()
		defer s.mu.Unlock()
		s.byKey.Put(strings.Clone(accessKey), signer)
	}
}

// KnownBy is Known for the token of a signer.
func (s *Store) KnownBy(signer *Signer, now time.Time) *Grant { return s.known(signer.token, now) }

// AuthenticateBy is Authenticate for the token of a signer.
func (s *Store) AuthenticateBy(ctx context.Context, signer *Signer, now time.Time) (*Grant, error) {
	return s.authenticate(ctx, signer.token, now)
}

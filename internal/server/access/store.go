package access

import (
	"container/list"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
)

const (
	// MaxTableAge bounds how old a copy of the table a node will trust.
	MaxTableAge = timing.MaxTableAge
	// refreshAge is the age at which a copy is replaced, if the cluster answers.
	refreshAge = timing.RefreshTableEvery
	// minFetchGap bounds the load that unknown secrets can put on the cluster.
	minFetchGap = 50 * time.Millisecond
	// refreshTimeout bounds the delay to a request that has no need to wait.
	refreshTimeout = 250 * time.Millisecond
	// expiredRetention is how long an expired token stays in the table, so that
	// its bearer and its operator can be told what became of it.
	expiredRetention = 24 * time.Hour
)

// ErrUnknownToken reports a secret or an ID that was never issued, or is revoked.
var ErrUnknownToken = errors.New("no such token")

// ErrExpiredToken reports a secret whose time has run out.
var ErrExpiredToken = errors.New("the token has expired")

// ErrSuspendedToken reports a secret that a restore brought back, and that no operator has resumed since.
var ErrSuspendedToken = errors.New("the token is suspended")

// Shards is the part of the gateway that keeps the table.
type Shards interface {
	Commit(context.Context, gateway.CommitRequest) (readgate.Outcome, error)
	Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error)
	VersionWith(ctx context.Context, shard string, content []byte) (readgate.Position, error)
	LostBefore() readgate.Position
}

// A Store issues, revokes and recognises tokens. Its copy of the table is refreshed
// by the requests that use it, or by Follow, so a tokenless node pays nothing.
type Store struct {
	// These may be set before the first call. Version is the one that the cluster speaks.
	Logger  *slog.Logger
	Version func() cluster.Version

	shards Shards
	first  atomic.Pointer[Grant] // of the node's first admin token, if it has one; see first.go
	// firstBytes is that token's length, so that few names need a hash to be told from it.
	firstBytes atomic.Int64

	cache    atomic.Pointer[snapshot]
	saved    atomic.Pointer[snapshot] // from before the node started; see KeepIn
	file     tableFile
	adopting sync.Mutex    // held while replacing the cache
	fetching chan struct{} // a lock, held while fetching; it guards fetched
	fetched  time.Time     // when the last fetch began, whatever came of it
	flights  flights
	doubted  atomic.Bool // see mend.go
	copies   copies

	heardEnded sync.Map // the token and edition of each question that a peer has answered with its end

	jwts    jwts
	former  former
	signers signers
	keyring keyring
	settled settled
	changes changes
	peers   Peers // nil for a store that is alone
}

// A snapshot has every change to the table that was acknowledged before asOf, and every one up to a position.
type snapshot struct {
	asOf time.Time
	// listedAsOf is asOf for those fetches only that began while the map had this node; see spread.go.
	listedAsOf time.Time
	upTo       readgate.Position
	version    readgate.Position
	firstMet   time.Time // when the node first had any version
	content    []byte
	index
}

// age returns for how long a revocation may have been missing from the copy.
func (s *snapshot) age(now time.Time) time.Duration { return now.Sub(s.listedAsOf) }

// NewStore returns a store that also honours adminSecret, unless it is empty.
func NewStore(shards Shards, adminSecret string) *Store {
	s := &Store{Logger: slog.New(slog.DiscardHandler), shards: shards, fetching: make(chan struct{}, 1)}
	s.jwts.store, s.copies.store = s, s
	s.signers.searching, s.signers.senders.open = make(chan struct{}, 1), map[string]*list.List{}
	s.signers.list.Store(new(signerList))
	if adminSecret != "" {
		s.setFirst(adminSecret)
	}
	s.cache.Store(&snapshot{})
	return s
}

// Known returns what a secret allows, or nil unless that can be told at once.
func (s *Store) Known(secret string, now time.Time) *Grant {
	if !s.jwts.takes(secret) {
		return s.known(digestOf(secret), now)
	}
	if cached := s.cache.Load(); cached.age(now) < refreshAge {
		return s.jwts.grantFor(secret, cached, now)
	}
	return nil
}

func (s *Store) isFirst(secret string) bool {
	return int64(len(secret)) == s.firstBytes.Load() && s.firstOf(digestOf(secret)) != nil
}

func (s *Store) known(sum digest, now time.Time) *Grant {
	cached := s.cache.Load()
	if first := s.firstOf(sum); first != nil && !s.lastCopy().retired[sum] {
		return first
	}
	if cached.age(now) >= refreshAge {
		return nil
	}
	grant, _ := cached.lookUp(sum, now)
	return grant
}

func digestOf(secret string) digest {
	var buf [64]byte
	return sha256.Sum256(append(buf[:0], secret...))
}

// Authenticate returns what a secret allows. It says ErrUnknownToken only from
// a table fetched after now, so a new token works on every node at once.
func (s *Store) Authenticate(ctx context.Context, secret string, now time.Time) (*Grant, error) {
	if s.jwts.takes(secret) {
		return s.jwts.authenticate(ctx, secret, now)
	}
	return s.authenticate(ctx, digestOf(secret), now)
}

func (s *Store) authenticate(ctx context.Context, sum digest, now time.Time) (*Grant, error) {
	if grant := s.known(sum, now); grant != nil {
		return grant, nil
	}
	if age := s.cache.Load().age(now); age >= refreshAge && age < MaxTableAge && s.cache.Load().grants[sum] != nil {
		s.tryRefresh(ctx)
	}
	cached := s.cache.Load()
	if cached.grants[sum] != nil && cached.age(now) < MaxTableAge {
		return cached.lookUp(sum, now)
	}
	if err := s.refreshAtOnce(ctx, now); err != nil {
		return nil, err
	}
	return s.cache.Load().lookUp(sum, now)
}

// Resembles reports whether a secret is meant for us, be it in force or not.
func (s *Store) Resembles(secret string) bool {
	return strings.HasPrefix(secret, SecretPrefix) || s.isFirst(secret)
}

// tryRefresh makes one request fetch the table while the others carry on.
func (s *Store) tryRefresh(ctx context.Context) {
	select {
	case s.fetching <- struct{}{}:
		defer func() { <-s.fetching }()
	default:
		return
	}
	if time.Since(s.fetched) >= minFetchGap {
		ctx, cancel := briefly(ctx, refreshTimeout)
		defer cancel()
		_ = s.fetch(ctx) // the old copy serves until MaxTableAge
	}
}

// briefly returns a context that lasts for d, or until ctx's deadline. It is no child of ctx: a request's
// context is used again for the next, and a timer that has fired looks at its parent whenever it gets to run.
func briefly(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		d = min(d, time.Until(deadline))
	}
	return context.WithTimeout(context.Background(), d)
}

// refresh returns once the cache is as of since or later. All who wait share a fetch.
func (s *Store) refresh(ctx context.Context, since time.Time) error {
	return s.refreshUnless(ctx, func(cached *snapshot) bool { return cached.asOf.After(since) })
}

// refreshUnless fetches the table, unless the cache will do once the fetches before have ended.
func (s *Store) refreshUnless(ctx context.Context, willDo func(*snapshot) bool) error {
	select {
	case s.fetching <- struct{}{}:
		defer func() { <-s.fetching }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if willDo(s.cache.Load()) {
		return nil
	}
	if gap := time.Until(s.fetched.Add(minFetchGap)); gap > 0 && !wait.For(ctx, gap) {
		return ctx.Err()
	}
	return s.fetch(ctx)
}

func (s *Store) fetch(ctx context.Context) error {
	s.fetched = time.Now()
	return s.fetchFrom(ctx, s.fetched)
}

func (s *Store) fetchFrom(ctx context.Context, began time.Time) error {
	listed := s.isListed()
	doc, at, err := s.latestTable(ctx)
	if s.doubt(err); err != nil {
		return err
	}
	return s.adopt(doc, at, began, listed)
}

// adopt takes a version of the table that was current at a position, and at asOf or later. The copy
// never goes back, since a slow fetch may end after a revocation that began later.
func (s *Store) adopt(doc readgate.Document, at readgate.Position, asOf time.Time, listed bool) error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	next := *s.cache.Load()
	if next.upTo = max(next.upTo, at); asOf.After(next.asOf) {
		next.asOf = asOf
	}
	if listed && asOf.After(next.listedAsOf) {
		next.listedAsOf = asOf
	}
	if doc.Version > next.version {
		index, err := s.indexOf(doc)
		if err != nil {
			return err
		}
		if next.version == 0 {
			next.firstMet = time.Now()
		}
		s.former.note(s.lastCopy(), &index)
		next.version, next.content, next.index = doc.Version, doc.Content, index
	}
	s.cache.Store(&next)
	return nil
}

func (s *Store) decodeLatest(ctx context.Context) (t *table, _ error) {
	doc, _, err := s.latestTable(ctx)
	if err != nil {
		return t, err
	}
	return decodeTable(doc)
}

// List returns the tokens that are in force, suspended or lately expired, oldest first.
func (s *Store) List(ctx context.Context) ([]Token, error) {
	t, err := s.decodeLatest(ctx)
	if err != nil {
		return nil, err
	}
	tokens := make([]Token, len(t.Entries))
	for i, e := range t.Entries {
		tokens[i] = e.Token
	}
	slices.SortStableFunc(tokens, func(a, b Token) int { return a.Issued.Compare(b.Issued) })
	return tokens, nil
}

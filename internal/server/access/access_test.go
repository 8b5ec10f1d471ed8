package access_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/verify/knownbug"
)

// A cluster holds one shard, and checks a commit's condition as the real one does.
type cluster struct {
	mu    sync.Mutex
	doc   readgate.Document
	peeks int
	down  bool
}

func (c *cluster) Commit(_ context.Context, r gateway.CommitRequest) (readgate.Outcome, error) {
	time.Sleep(time.Millisecond) // so that updates overlap
	c.mu.Lock()
	defer c.mu.Unlock()
	if access.ValidSession(r.Session) || readgate.ValidShard(r.Writes[0].Shard) {
		return readgate.Outcome{}, errors.New("an agent could spell this commit")
	}
	if !reflect.DeepEqual(r.Writes[0].Condition, readgate.Unchanged(c.doc.Version, c.doc.Exists)) {
		return readgate.Outcome{}, &readgate.Refusal{Code: readgate.PreconditionFailed}
	}
	c.doc = readgate.Document{Version: c.doc.Version + 1, Exists: true, Content: r.Writes[0].Content}
	return readgate.Outcome{Verdict: readgate.Accepted, Position: c.doc.Version}, nil
}

var errDown = errors.New("no quorum")

func (*cluster) VersionWith(context.Context, string, []byte) (readgate.Position, error) {
	return 0, nil
}

func (*cluster) LostBefore() readgate.Position { return 0 }

func (c *cluster) Latest(context.Context, string) (readgate.Document, readgate.Position, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peeks++; c.down {
		return readgate.Document{}, 0, errDown
	}
	return c.doc, c.doc.Version, nil
}

func issue(t *testing.T, s *access.Store, holder string) (access.Token, string) {
	t.Helper()
	token, secret, err := s.Issue(t.Context(), access.Grant{Holder: holder, Reset: true})
	if err != nil {
		t.Error(err)
	}
	return token, secret
}

func authenticate(t *testing.T, s *access.Store, secret string, want error) {
	t.Helper()
	if _, err := s.Authenticate(t.Context(), secret, time.Now()); !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestTokenWorksEverywhereAtOnceUntilRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		here, there := access.NewStore(c, ""), access.NewStore(c, "")
		authenticate(t, there, "", access.ErrUnknownToken)
		token, secret := issue(t, here, "a")
		authenticate(t, here, secret, nil)
		authenticate(t, there, secret, nil)
		if strings.Contains(string(c.doc.Content), strings.TrimPrefix(secret, access.SecretPrefix)) {
			t.Errorf("the table holds the secret: %s", c.doc.Content)
		}

		if err := here.Revoke(t.Context(), token.ID); err != nil {
			t.Fatal(err)
		}
		authenticate(t, here, secret, access.ErrUnknownToken)
		time.Sleep(time.Second)
		authenticate(t, there, secret, access.ErrUnknownToken)
		if err := here.Revoke(t.Context(), token.ID); !errors.Is(err, access.ErrUnknownToken) {
			t.Errorf("revoking again: %v", err)
		}
	})
}

func TestCutOffNodeTrustsOnlyTheBootstrapTokenForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		s := access.NewStore(c, "root")
		_, secret := issue(t, s, "a")
		authenticate(t, s, secret, nil)
		c.down = true
		time.Sleep(2 * time.Second)
		authenticate(t, s, secret, nil)
		authenticate(t, s, "unknown", errDown)
		time.Sleep(access.MaxTableAge)
		authenticate(t, s, secret, errDown)
		authenticate(t, s, "root", nil)
	})
}

func TestNodeThatIsCutOffAfterRevokingRefusesTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		s := access.NewStore(c, "")
		token, secret := issue(t, s, "a")
		authenticate(t, s, secret, nil)
		c.down = true // for every fetch after the commit
		if err := s.Revoke(t.Context(), token.ID); err != nil {
			t.Fatal(err)
		}
		authenticate(t, s, secret, errDown)
		if _, err := s.LastKnown(t.Context(), secret, time.Now()); err == nil {
			t.Error("the revoked token can still watch the node")
		}
	})
}

func TestTokenExpiresAndIsLaterDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := access.NewStore(new(cluster), "")
		_, secret, err := s.Issue(t.Context(), access.Grant{Holder: "a", Metrics: true, Expires: time.Now().Add(time.Hour)})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour - 100*time.Millisecond)
		authenticate(t, s, secret, nil)
		time.Sleep(100 * time.Millisecond) // the copy of the table is still fresh
		authenticate(t, s, secret, access.ErrExpiredToken)
		time.Sleep(25 * time.Hour)
		issue(t, s, "b")
		authenticate(t, s, secret, access.ErrUnknownToken)
	})
}

func TestIdleNodeKnowsTheTokensWhenItIsCutOff(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens.json")
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		here, idle := access.NewStore(c, ""), access.NewStore(c, "")
		idle.KeepIn(file)
		go idle.Follow(t.Context())
		_, kept := issue(t, here, "a")
		token, revoked := issue(t, here, "b")
		time.Sleep(access.MaxTableAge)
		if err := here.Revoke(t.Context(), token.ID); err != nil {
			t.Fatal(err)
		}
		time.Sleep(access.MaxTableAge)
		c.mu.Lock()
		c.down = true
		c.mu.Unlock()
		time.Sleep(time.Hour)
		restarted := access.NewStore(c, "")
		restarted.KeepIn(file)
		go restarted.Follow(t.Context())
		synctest.Wait()
		for _, s := range []*access.Store{idle, restarted} {
			for secret, want := range map[string]error{kept: nil, revoked: errDown} {
				if _, err := s.LastKnown(t.Context(), secret, time.Now()); !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			}
			authenticate(t, s, kept, errDown)
		}
	})
}

func TestUnknownSecretsShareFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		s := access.NewStore(c, "")
		var wg sync.WaitGroup
		for i := range 1000 {
			wg.Go(func() { authenticate(t, s, fmt.Sprint(i), access.ErrUnknownToken) })
			time.Sleep(time.Millisecond)
		}
		if wg.Wait(); c.peeks > 25 {
			t.Errorf("%d fetches in a second", c.peeks)
		}
	})
}

func TestConcurrentIssuesAreAllKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := access.NewStore(new(cluster), "")
		var wg sync.WaitGroup
		for range 20 {
			wg.Go(func() { issue(t, s, "a") })
		}
		wg.Wait()
		if tokens, err := s.List(t.Context()); len(tokens) != 20 {
			t.Errorf("got %d tokens, %v", len(tokens), err)
		}
	})
}

func TestGrantsThatCannotBeIssued(t *testing.T) {
	for _, g := range []access.Grant{
		{Admin: true},
		{Holder: "a/b", Admin: true},
		{Holder: "a"},
		{Holder: "a", Admin: true, Expires: time.Unix(1, 0)},
		{Holder: "a", Read: []string{"plans"}},
		{Holder: "a", Write: []string{"/"}},
		{Holder: "a", Admin: true, Scope: "task"},
		{Holder: "a", Admin: true, Session: "a\n"},
	} {
		if g.Validate() == nil {
			t.Errorf("%+v is valid", g)
		}
	}
}

// FuzzTable checks that no table, however damaged, admits a secret that it was not given.
func FuzzTable(f *testing.F) {
	f.Add([]byte(`{"format":1,"tokens":[{"id":"a","holder":"b","admin":true,"sha256":"AAAA"}]}`))
	f.Add([]byte(`{"format":2}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		synctest.Test(t, func(t *testing.T) {
			s := access.NewStore(&cluster{doc: readgate.Document{Version: 1, Exists: true, Content: content}}, "")
			if grant, err := s.Authenticate(t.Context(), "secret", time.Now()); err == nil {
				t.Errorf("admitted as %+v", grant)
			}
		})
	})
}

func TestANodeThatIsCutOffEndsItsTrustInARevokedToken(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens.json")
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		s := access.NewStore(c, "root")
		s.KeepIn(file)
		go s.Follow(t.Context())
		_, secret := issue(t, s, "a")
		time.Sleep(3 * time.Hour)
		c.mu.Lock()
		c.down = true // while the others may revoke it
		c.mu.Unlock()
		for _, want := range []error{nil, errDown} {
			time.Sleep(90 * time.Minute)
			restarted := access.NewStore(c, "root")
			restarted.KeepIn(file)
			go restarted.Follow(t.Context())
			synctest.Wait()
			for _, s := range []*access.Store{s, restarted} {
				_, err := s.LastKnown(t.Context(), secret, time.Now())
				if _, ofFirst := s.LastKnown(t.Context(), "root", time.Now()); !errors.Is(err, want) || ofFirst != nil {
					t.Errorf("got %v, want %v, and for the first admin token %v", err, want, ofFirst)
				}
			}
		}
	})
}

func TestARevokedTokenCannotWatchANodeThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(cluster)
		here := access.NewStore(c, "")
		token, secret := issue(t, here, "a")
		minority := &cluster{doc: c.doc}
		there := access.NewStore(minority, "")
		authenticate(t, there, secret, nil)
		minority.down = true
		if err := here.Revoke(t.Context(), token.ID); err != nil {
			t.Fatal(err)
		}
		time.Sleep(access.MaxTableAge)
		_, err := there.LastKnown(t.Context(), secret, time.Now())
		knownbug.Open(t, "revoked-token-watches-outage", err != nil, "a revoked token may watch the node")
	})
}

package access_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/valyala/fasthttp"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/sigv4"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func signedWith(t *testing.T, secret, region string) *sigv4.Signature {
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/b/k", nil)
	must(t, err)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	must(t, v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: "ann", SecretAccessKey: secret}, r, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	var h fasthttp.RequestHeader
	var sent bytes.Buffer
	must(t, r.Write(&sent))
	must(t, h.Read(bufio.NewReader(&sent)))
	signature, err := sigv4.Parse(&h, "")
	must(t, err)
	must(t, signature.Cover(&h, r.URL.Path, ""))
	return signature
}

// A fleet is a real cluster whose stores can be started again, with their files.
type fleet struct {
	*nodetest.Cluster
	t   *testing.T
	dir string
}

func withFleet(t *testing.T, options nodetest.Options, play func(*testing.T, *fleet)) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) { play(t, &fleet{nodetest.Start(t, options), t, dir}) })
}

func (f *fleet) store(node int, firstToken string) *access.Store {
	s := access.NewStore(f.Nodes[node].Gateway(), firstToken)
	s.KeepIn(filepath.Join(f.dir, fmt.Sprint(node)))
	s.Join(f.TokenPeers(node))
	return s
}

func (f *fleet) storesRootOf(secret string) bool {
	stored, _, err := f.Nodes[0].Gateway().Latest(f.t.Context(), readgate.SignersShard)
	must(f.t, err)
	root := sigv4.RootOf(secret)
	return bytes.Contains(stored.Content, root[0][:]) || bytes.Contains(stored.Content, root[1][:])
}

// recognises checks whether a store knows a secret's signature. One that does could make it too.
func (f *fleet) recognises(s *access.Store, secret string, want bool) {
	f.t.Helper()
	signer, err := s.FindSigner(f.t.Context(), signedWith(f.t, secret, "auto"), "", time.Now())
	if err != nil || (signer != nil) != want {
		f.t.Errorf("found a signer: %t, want %t (%v)", signer != nil, want, err)
	}
}

// thief has node 0's shards and files, and a guess at its first admin token, but no peers.
func (f *fleet) thief(guess string) *access.Store {
	s := access.NewStore(f.Nodes[0].Gateway(), guess)
	s.KeepIn(filepath.Join(f.dir, "0"))
	return s
}

func TestWhatANodeStoresCannotSign(t *testing.T) {
	withFleet(t, nodetest.Options{}, func(t *testing.T, f *fleet) {
		_, secret := issue(t, f.store(0, "old"), "a")
		if f.storesRootOf(secret) {
			t.Error("a shard has the token's root in the clear")
		}
		f.recognises(f.thief(""), secret, false)
		f.recognises(f.store(0, "old"), secret, true)

		must(t, f.store(0, "new").Retire(t.Context(), "old"))
		f.recognises(f.thief("old"), secret, false)
		f.recognises(f.store(0, "new"), secret, true)

		f.store(0, "new").ReplaceFirst("newest") // by a rotation that gets no further
		f.recognises(f.store(0, "newest"), secret, true)
	})
}

func TestNodesWithDifferentFirstTokensCheckAllSignatures(t *testing.T) {
	withFleet(t, nodetest.Options{Nodes: 3}, func(t *testing.T, f *fleet) {
		stores := []*access.Store{f.store(0, "zero"), f.store(1, "one"), f.store(2, "")}
		var secrets []string
		for _, s := range append(stores, stores[1]) {
			_, secret := issue(t, s, "a")
			if secrets = append(secrets, secret); f.storesRootOf(secret) {
				t.Error("a shard has the token's root in the clear")
			}
			for _, s := range stores {
				f.recognises(s, secrets[0], true)
				f.recognises(s, secret, true)
			}
		}
		f.Stop(1)
		f.store(2, "")
		time.Sleep(5 * time.Second)
		f.recognises(f.store(0, "zero"), secrets[3], true)
	})
}

func TestSignaturesAreCheckedWhileTheFirstTokenIsReplaced(t *testing.T) {
	withFleet(t, nodetest.Options{Nodes: 3}, func(t *testing.T, f *fleet) {
		f.store(1, "old")
		f.store(2, "old")
		_, secret := issue(t, f.store(0, "old"), "a")
		for node := range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
			f.store(node, "new").Follow(ctx)
			cancel()
		}
		f.recognises(f.store(0, "new"), secret, true)
	})
}

func TestARootWhoseKeyIsAwayIsKept(t *testing.T) {
	withFleet(t, nodetest.Options{Nodes: 3}, func(t *testing.T, f *fleet) {
		_, early := issue(t, f.store(2, "two"), "a") // no other node has a server yet
		f.Stop(2)
		time.Sleep(5 * time.Second)
		s := f.store(0, "zero")
		f.store(1, "one")
		if _, err := s.FindSigner(t.Context(), signedWith(t, early, "auto"), "", time.Now()); err == nil {
			t.Error("a signature was judged while its key was away")
		}
		_, late := issue(t, s, "a")
		f.recognises(s, late, true)
		f.Restart(2)
		f.store(2, "two")
		time.Sleep(5 * time.Second)
		f.recognises(s, early, true)
		f.recognises(s, "wrong", false)
	})
}

func TestRootsAreNotSealedUnderARetiredToken(t *testing.T) {
	withFleet(t, nodetest.Options{Nodes: 3}, func(t *testing.T, f *fleet) {
		stores := []*access.Store{f.store(0, "new"), f.store(1, "old"), f.store(2, "")}
		_, early := issue(t, stores[0], "a")
		for _, s := range stores {
			must(t, s.Retire(t.Context(), "old"))
			f.recognises(f.thief("old"), early, false)
			_, late := issue(t, s, "a")
			for _, secret := range []string{early, late} {
				f.recognises(f.thief("old"), secret, false)
				for _, s := range stores {
					f.recognises(s, secret, true)
				}
			}
		}
	})
}

func TestAnEarlierFirstTokenOpensThePeersKeysAndAllowsNothing(t *testing.T) {
	withFleet(t, nodetest.Options{Nodes: 3}, func(t *testing.T, f *fleet) {
		f.store(0, "old")
		_, secret := issue(t, f.store(1, "one"), "a")
		alone := access.NewStore(f.Nodes[0].Gateway(), "new")
		alone.HadFirst([]string{"oldest", "old", "newer"})
		alone.KeepIn(filepath.Join(f.dir, "0"))
		f.recognises(alone, secret, true)
		f.recognises(alone, "old", false)
		authenticate(t, alone, "old", access.ErrUnknownToken)
	})
}

func TestAConnectionsSignerNeedsNoSearchThoughOthersShareItsAccessKey(t *testing.T) {
	withFleet(t, nodetest.Options{}, func(t *testing.T, f *fleet) {
		s := f.store(0, "root")
		_, anns := issue(t, s, "ann")
		_, bobs := issue(t, s, "bob")
		ann, err := s.FindSigner(t.Context(), signedWith(t, anns, "auto"), "", time.Now())
		must(t, err)
		f.recognises(s, bobs, true)
		if signer, known := s.KnownSigner(signedWith(t, anns, "auto"), ann, true, time.Now()); !known || signer != ann {
			t.Error("her next signature has to be searched for")
		}
		if signer, _ := s.KnownSigner(signedWith(t, bobs, "auto"), ann, true, time.Now()); signer == ann {
			t.Error("another's signature on her connection is taken for hers")
		}
	})
}

func TestATokenThatIsNewOrInUseNeedsNoSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := access.NewStore(new(cluster), "")
		var secrets []string
		for i := range 60 {
			_, secret := issue(t, s, fmt.Sprint("holder", i))
			secrets = append(secrets, secret)
		}
		want := func(i int, likely bool) {
			t.Helper()
			signer := access.LikelySigner(s, signedWith(t, secrets[i], "auto"))
			if (signer != nil) != likely {
				t.Fatalf("token %d is likely: %t", i, !likely)
			}
			if likely {
				if grant, err := s.AuthenticateBy(t.Context(), signer, time.Now()); err != nil || grant.Holder != fmt.Sprint("holder", i) {
					t.Fatalf("token %d is taken for %+v (%v)", i, grant, err)
				}
			}
		}
		for i := range 40 {
			want(i, false)
			_, err := s.FindSigner(t.Context(), signedWith(t, secrets[i], "auto"), "", time.Now())
			must(t, err)
			want(i, true)
			want(0, true) // which stays in use
		}
		for i := 44; i < 60; i++ {
			want(i, true)
		}
		want(30, true)
		want(1, false)
		if access.LikelySigner(s, signedWith(t, "wrong", "auto")) != nil {
			t.Error("a wrong signature has a signer")
		}
	})
}

package access_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"readgate"
	settings "readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

// An outage is a cluster of one member, with one replica of each partition, and tokens that are followed as a server would.
type outage struct {
	*fleet
	holders      []int // of the table and the signers
	member, a, b int   // which hold neither
	stores       map[int]*access.Store
	stops        map[int]func()
}

func beforeAnOutage(t *testing.T, play func(*testing.T, *outage)) {
	withFleet(t, nodetest.Options{Nodes: 6, Replicas: 1}, func(t *testing.T, f *fleet) {
		o := &outage{fleet: f, stores: map[int]*access.Store{}, stops: map[int]func(){}}
		for o.locate(); slices.Contains(o.holders, o.member); o.locate() { // the only member must outlast the holders
			must(t, f.Nodes[0].SetDrained(t.Context(), settings.NodeID(o.member), true))
		}
		others := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(i int) bool { return i == o.member || slices.Contains(o.holders, i) })
		o.a, o.b = others[0], others[1]
		o.follow(o.a)
		o.follow(o.b)
		play(t, o)
		for _, stop := range o.stops {
			stop()
		}
	})
}

func (o *outage) locate() {
	time.Sleep(20 * time.Second)
	m := o.Nodes[0].Map()
	holder := func(shard string) int { return int(m.Partitions[m.PartitionOf(readgate.ShardID(shard))].Replicas[0]) }
	o.holders, o.member = slices.Compact([]int{holder(readgate.TokensShard), holder(readgate.SignersShard)}), o.Leader()
}

func (o *outage) follow(i int) {
	s := access.NewStore(o.Nodes[i].Gateway(), "root")
	s.KeepIn(filepath.Join(o.dir, fmt.Sprint(i)))
	s.Version = o.Nodes[i].Gateway().Directory.Version
	s.Join(o.TokenPeers(i))
	ctx, cancel := context.WithCancel(o.t.Context())
	done := make(chan struct{})
	go func() { s.Follow(ctx); close(done) }()
	o.stores[i], o.stops[i] = s, func() { cancel(); <-done }
}

func (o *outage) stop(i int) {
	o.stops[i]()
	o.Stop(i)
}

func (o *outage) start(i int) {
	o.Restart(i)
	o.follow(i)
}

func (o *outage) issue() (access.Token, string) {
	token, secret, err := o.stores[o.a].Issue(o.t.Context(), access.Grant{Holder: "planners", Read: []string{""}})
	must(o.t, err)
	time.Sleep(2 * time.Second)
	return token, secret
}

// check presents a secret as a token, and as the key of a signature.
func (o *outage) check(i int, secret string) error {
	ctx, cancel := context.WithTimeout(o.t.Context(), 4*time.Second)
	defer cancel()
	if _, err := o.stores[i].Authenticate(ctx, secret, time.Now()); err != nil {
		return err
	}
	signer, err := o.stores[i].FindSigner(ctx, signedWith(o.t, secret, "here"), "", time.Now())
	if err == nil && signer == nil {
		return errors.New("no token has made the signature")
	}
	return err
}

func TestANodeThatRestartsChecksTokensWhileTheirPartitionIsDown(t *testing.T) {
	beforeAnOutage(t, func(t *testing.T, o *outage) {
		_, secret := o.issue()
		must(t, o.check(o.b, secret))
		o.Crash(o.holders...)
		o.stop(o.a) // so that no peer helps
		o.stop(o.b)
		o.start(o.b)
		must(t, o.check(o.b, secret))

		o.Stop(o.member) // whose windows are gone then
		o.Restart(o.member)
		time.Sleep(2 * access.MaxTableAge)
		must(t, o.check(o.b, secret))
	})
}

func TestANodeThatMissedARevocationGetsTheTableFromAPeerOrServesNobody(t *testing.T) {
	beforeAnOutage(t, func(t *testing.T, o *outage) {
		_, kept := o.issue()
		token, revoked := o.issue()
		must(t, o.check(o.b, revoked))
		o.stop(o.b)
		must(t, o.stores[o.a].Revoke(t.Context(), token.ID))
		o.stop(o.a)
		o.Stop(o.member)
		o.Restart(o.member)
		o.Crash(o.holders...)

		o.start(o.b)
		if err := o.check(o.b, revoked); err == nil || errors.Is(err, access.ErrUnknownToken) {
			t.Fatalf("with only an old table, the revoked token got: %v", err)
		}
		time.Sleep(2 * access.MaxTableAge)
		if reasons := o.Nodes[o.b].Check(node.Unserving); !reasons.Has(node.NoTokens) {
			t.Errorf("a node with no table has the reasons %q", reasons)
		}

		o.start(o.a)
		time.Sleep(4 * access.MaxTableAge)
		must(t, o.check(o.b, kept))
		if err := o.check(o.b, revoked); !errors.Is(err, access.ErrUnknownToken) {
			t.Errorf("the revoked token got: %v", err)
		}
		if reasons := o.Nodes[o.b].Check(node.Unserving); len(reasons) > 0 {
			t.Errorf("a node with the table has the reasons %q", reasons)
		}
	})
}

func TestAnOldTableDoesNotPassByALaterOnesPositions(t *testing.T) {
	beforeAnOutage(t, func(t *testing.T, o *outage) {
		token, revoked := o.issue()
		file := filepath.Join(o.dir, fmt.Sprint(o.b))
		old, err := os.ReadFile(file)
		must(t, err)
		must(t, o.stores[o.a].Revoke(t.Context(), token.ID))
		o.stop(o.b)
		must(t, os.WriteFile(file, old, 0o600))
		o.start(o.b)
		if err := o.check(o.b, revoked); !errors.Is(err, access.ErrUnknownToken) {
			t.Errorf("the revoked token got: %v", err)
		}
	})
}

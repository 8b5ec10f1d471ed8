package credentials_test

import (
	"crypto/x509"
	"testing"

	"readgate/internal/cli/credentials"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func authorityOf(cluster string, generation int) *credentials.Authority {
	return sure(credentials.ParseAuthority(sure(credentials.NewAuthority(cluster, generation))))
}

func verifies(by, of *credentials.Identity) bool {
	_, err := of.Certificate.Verify(x509.VerifyOptions{Roots: by.TLS.RootCAs})
	return err == nil
}

func TestNodesTrustEachOtherThroughoutARotation(t *testing.T) {
	old, next := authorityOf("blue", 0), authorityOf("blue", 1)
	issue := func() *credentials.Identity { return sure(credentials.ParseIdentity(sure(old.Issue(1)))) }
	nodes, leftOut := []*credentials.Identity{issue(), issue()}, issue()
	host := nodes[0].Host
	for n, step := range []func(*credentials.Identity) (*credentials.Identity, error){
		func(i *credentials.Identity) (*credentials.Identity, error) { return i.Trust(next.Certificate()) },
		func(i *credentials.Identity) (*credentials.Identity, error) {
			return i.Renew(sure(next.Renew(i.Certificate)))
		},
		func(i *credentials.Identity) (*credentials.Identity, error) { return i.Finish(next.Certificate()) },
	} {
		for _, i := range []int{0, 0, 1} {
			if nodes[i] = sure(step(nodes[i])); !verifies(nodes[0], nodes[1]) || !verifies(nodes[1], nodes[0]) {
				t.Fatalf("they part when node %d takes step %d", i, n)
			}
		}
	}
	if nodes[0].Host != host || !nodes[0].Admits(nodes[1].Certificate) || verifies(nodes[0], leftOut) || nodes[0].Admits(leftOut.Certificate) {
		t.Error("a node has become another host, or admits the wrong ones")
	}
}

func TestAStepOutOfTurnIsRefused(t *testing.T) {
	present, next := authorityOf("blue", 1), authorityOf("blue", 2)
	node, other := sure(credentials.ParseIdentity(sure(present.Issue(1)))), sure(credentials.ParseIdentity(sure(present.Issue(1))))
	trusting := sure(node.Trust(next.Certificate()))
	failure := func(_ *credentials.Identity, err error) error { return err }
	for name, err := range map[string]error{
		"an earlier authority":        failure(node.Trust(authorityOf("blue", 0).Certificate())),
		"another cluster's":           failure(node.Trust(authorityOf("red", 2).Certificate())),
		"a second rotation at once":   failure(trusting.Trust(authorityOf("blue", 2).Certificate())),
		"renewal before trust":        failure(node.Renew(sure(next.Renew(node.Certificate)))),
		"another host's certificate":  failure(trusting.Renew(sure(next.Renew(other.Certificate)))),
		"a finish before the renewal": failure(trusting.Finish(next.Certificate())),
	} {
		if err == nil {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestCatchingUpLeavesOnlyTheSecretsAuthority(t *testing.T) {
	old, next, abandoned := authorityOf("blue", 0), authorityOf("blue", 1), authorityOf("blue", 1)
	issued := sure(credentials.ParseIdentity(sure(old.Issue(1))))
	trusting := sure(issued.Trust(next.Certificate()))
	for missed, node := range map[string]*credentials.Identity{
		"every step":                   issued,
		"two steps":                    trusting,
		"the last step":                sure(trusting.Renew(sure(next.Renew(issued.Certificate)))),
		"that a rotation was given up": sure(issued.Trust(abandoned.Certificate())),
		"that two were given up":       sure(sure(issued.Trust(abandoned.Certificate())).Trust(authorityOf("blue", 2).Certificate())),
	} {
		for _, rekey := range []bool{false, true} {
			after := sure(node.CatchUp(next, rekey))
			if after == nil {
				t.Fatalf("one that missed %s ignores the secret", missed)
			}
			if len(after.Trusted) != 1 || !after.Trusted[0].Equal(next.Certificate()) || !verifies(after, after) || after.Host != issued.Host {
				t.Errorf("one that missed %s has %d authorities, or is another host", missed, len(after.Trusted))
			}
			if sure(after.CatchUp(next, rekey)) != nil || sure(after.CatchUp(old, rekey)) != nil {
				t.Errorf("one that missed %s changes again", missed)
			}
		}
	}
}

func TestTheSecretInUseDoesNotUndoARotationThatHasBegun(t *testing.T) {
	old, next := authorityOf("blue", 0), authorityOf("blue", 1)
	trusting := sure(sure(credentials.ParseIdentity(sure(old.Issue(1)))).Trust(next.Certificate()))
	for _, node := range []*credentials.Identity{trusting, sure(trusting.Renew(sure(next.Renew(trusting.Certificate))))} {
		if sure(node.CatchUp(old, true)) != nil {
			t.Error("a node goes back to the old secret")
		}
	}
}

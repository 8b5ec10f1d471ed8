package credentials_test

import (
	"bytes"
	"testing"

	"readgate/internal/cli/credentials"
)

func issue(t testing.TB) (authorityPEM, identityPEM []byte) {
	t.Helper()
	authorityPEM, err := credentials.NewAuthority("blue", 0)
	if err != nil {
		t.Fatal(err)
	}
	authority, err := credentials.ParseAuthority(authorityPEM)
	if err != nil || authority.ClusterID() != "blue" {
		t.Fatalf("authority %v, error %v", authority, err)
	}
	identityPEM, err = authority.Issue(7)
	if err != nil {
		t.Fatal(err)
	}
	return authorityPEM, identityPEM
}

func TestAnIdentityNamesItsNodeAndCluster(t *testing.T) {
	_, identityPEM := issue(t)
	for _, data := range [][]byte{identityPEM, bytes.ReplaceAll(identityPEM, []byte("\n"), []byte("\r\n"))} {
		if id, err := credentials.ParseIdentity(data); err != nil || id.ClusterID != "blue" || id.Node != 7 {
			t.Errorf("identity %+v, error %v", id, err)
		}
	}
}

func TestNeitherFilePassesForTheOther(t *testing.T) {
	authorityPEM, identityPEM := issue(t)
	if _, err := credentials.ParseAuthority(identityPEM); err == nil {
		t.Error("an identity passed for an authority")
	}
	if _, err := credentials.ParseIdentity(authorityPEM); err == nil {
		t.Error("an authority passed for an identity")
	}
}

func FuzzParse(f *testing.F) {
	authorityPEM, identityPEM := issue(f)
	f.Add(authorityPEM)
	f.Add(identityPEM)
	f.Fuzz(func(t *testing.T, data []byte) {
		if id, err := credentials.ParseIdentity(data); (id == nil) == (err == nil) {
			t.Errorf("identity %v, error %v", id, err)
		}
		if a, err := credentials.ParseAuthority(data); (a == nil) == (err == nil) {
			t.Errorf("authority %v, error %v", a, err)
		}
	})
}

func TestAKeyFromAnEarlierReleasePredatesEveryNewOne(t *testing.T) {
	_, identityPEM := issue(t)
	id, err := credentials.ParseIdentity(identityPEM)
	if err != nil {
		t.Fatal(err)
	}
	unmarked := *id.TLS.Certificates[0].Leaf
	unmarked.Subject.OrganizationalUnit = nil
	if _, old := credentials.Holder(&unmarked); !old.Predates(id.Host) || id.Host.Predates(old) || id.Host.Predates(id.Host) || old.Predates(old) || old.Predates(0) {
		t.Errorf("the earlier key is %x, and the new one %x", old, id.Host)
	}
}

package enroll_test

import (
	"errors"
	"os"
	"testing"

	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
)

func newHome(t testing.TB) *enroll.Home {
	t.Helper()
	home, err1 := enroll.NewHome(t.TempDir())
	secret, err2 := enroll.NewSecret("blue", 0, "10.0.0.1:7500")
	if err := errors.Join(err1, err2, home.SaveSecret(secret)); err != nil {
		t.Fatal(err)
	}
	return home
}

func read(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestASecretGivesPrivateCredentialsToOneNodePerHome(t *testing.T) {
	home := newHome(t)
	secret, err := enroll.ReadSecret(home.Secret)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(home.SaveCredentials(secret, 4), home.SaveConfig(nil)); err != nil {
		t.Fatal(err)
	}
	if id, err := credentials.ParseIdentity(read(t, home.Identity)); err != nil || id.Node != 4 || id.ClusterID != "blue" {
		t.Errorf("identity %+v, error %v", id, err)
	}
	for _, path := range []string{home.Secret, home.Identity, home.AdminToken} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, error %v", path, info, err)
		}
	}
	if _, err := enroll.NewHome(home.Dir); err == nil {
		t.Error("a complete home was taken for a new one")
	}
}

package enroll_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"readgate/internal/cli/enroll"
)

// docs/access.md has operators edit the secret in this way.
func TestAHostJoinsWithTheAdminTokenThatWasWrittenIntoTheSecret(t *testing.T) {
	first, err1 := enroll.NewHome(t.TempDir())
	joining, err2 := enroll.NewHome(t.TempDir())
	secret, err3 := enroll.NewSecret("test", 0, "seed")
	if err := errors.Join(err1, err2, err3); err != nil {
		t.Fatal(err)
	}
	err1 = first.SaveSecret(secret)
	text, err2 := os.ReadFile(first.Secret)
	err3 = os.WriteFile(first.Secret, bytes.Replace(text, []byte(`"admin_token": "`+secret.AdminToken), []byte(`"admin_token": "new`), 1), 0o600)
	edited, err4 := enroll.ReadSecret(first.Secret)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		t.Fatal(err)
	}
	err1 = joining.SaveCredentials(edited, 1)
	if token, err := os.ReadFile(joining.AdminToken); string(token) != "new\n" {
		t.Errorf("it has the token %q: %v", token, errors.Join(err1, err))
	}
}

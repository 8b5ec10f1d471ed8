package rotate

import (
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/cli/enroll"
	"readgate/internal/node"
	"readgate/internal/storage/durable"
)

// secretIn takes a run as far as its secret.
func secretIn(t *testing.T, dir string) (*enroll.Secret, error) {
	r := Rotation{Dir: dir, Out: io.Discard, nodes: make([]node.Summary, 1), states: []state{{ClusterID: "c"}}}
	r.secret, _ = enroll.ReadSecret(filepath.Join(dir, enroll.SecretName))
	err := r.makeSecret(t.Context())
	return r.secret, err
}

func TestARunThatEndedBetweenItsTwoFilesIsCompleted(t *testing.T) {
	dir := t.TempDir()
	durable.Directories = errorfs.Wrap(vfs.Default, errorfs.ErrInjected)
	_, err := secretIn(t, dir)
	durable.Directories = vfs.Default
	if left, _ := os.ReadDir(dir); err == nil || len(left) != 1 {
		t.Fatalf("the first run left %v: %v", left, err)
	}
	secret, err := secretIn(t, dir)
	if err != nil {
		t.Fatal(err)
	}
	if token, err := os.ReadFile(filepath.Join(dir, enroll.AdminTokenName)); string(token) != secret.AdminToken+"\n" {
		t.Fatalf("the token's file has %q: %v", token, err)
	}
}

func TestNoSecretPassesThroughTheTemporaryDirectory(t *testing.T) {
	dir, temporary, untouched := t.TempDir(), t.TempDir(), time.Unix(1e9, 0)
	t.Setenv("TMPDIR", temporary)
	if err := os.Chtimes(temporary, untouched, untouched); err != nil {
		t.Fatal(err)
	}
	if _, err := secretIn(t, dir); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(temporary); err != nil || !info.ModTime().Equal(untouched) {
		t.Fatal("a file was made in $TMPDIR", err)
	}
}

func TestRunsThatStartTogetherGoOnWithTheSecretInTheirDirectory(t *testing.T) {
	for range 10 {
		dir := filepath.Join(t.TempDir(), "secrets")
		var runs sync.WaitGroup
		var secrets [4]*enroll.Secret
		for i := range secrets {
			runs.Go(func() {
				var err error
				if secrets[i], err = secretIn(t, dir); err != nil {
					t.Error(err)
				}
			})
		}
		runs.Wait()
		stored, err := enroll.ReadSecret(filepath.Join(dir, enroll.SecretName))
		token, _ := os.ReadFile(filepath.Join(dir, enroll.AdminTokenName))
		for _, secret := range secrets {
			if err != nil || secret.Authority != stored.Authority || string(token) != secret.AdminToken+"\n" {
				t.Fatal("a run has another secret than the directory", err)
			}
		}
	}
}

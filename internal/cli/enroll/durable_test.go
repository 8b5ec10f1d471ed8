package enroll

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/storage/durable"
)

func TestEveryNameInAHomeIsSynced(t *testing.T) {
	synced := map[string]bool{}
	files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync {
			entries, _ := os.ReadDir(op.Path)
			for _, e := range entries {
				synced[filepath.Join(op.Path, e.Name())] = true
			}
		}
		return nil
	}))
	durable.Directories = files
	defer func() { files, durable.Directories = vfs.Default, vfs.Default }()

	home, err := NewHome(filepath.Join(t.TempDir(), "lib", "readgate"))
	if err != nil {
		t.Fatal(err)
	}
	secret, err := NewSecret("test", 0, "seed")
	for _, err := range []error{err, home.SaveSecret(secret), home.SaveCredentials(secret, 0), home.SaveConfig(nil)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range []string{filepath.Dir(home.Dir), home.Dir, home.Secret, home.Identity, home.AdminToken, home.Config} {
		if !synced[path] {
			t.Error("a loss of power could take", path)
		}
	}
}

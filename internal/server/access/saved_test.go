package access

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/storage/durable"
)

func TestTheSavedTableOutlivesALossOfPower(t *testing.T) {
	s := NewStore(nil, "")
	file := filepath.Join(t.TempDir(), "tokens.json")
	var lasting []byte
	durable.Directories = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == filepath.Dir(file) {
			lasting, _ = os.ReadFile(file)
		}
		return nil
	}))
	defer func() { durable.Directories = vfs.Default }()
	s.KeepIn(file)
	s.cache.Store(&snapshot{version: 1, content: []byte("{}")})
	if err := s.save(); err != nil || string(lasting) != "{}" {
		t.Fatalf("when its directory was last synced the file had %q: %v", lasting, err)
	}
}

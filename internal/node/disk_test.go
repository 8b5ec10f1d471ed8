package node

import (
	"encoding/json"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/storage/pebbledb"
)

func labelled(t *testing.T, text string) vfs.FS {
	t.Helper()
	disk := vfs.NewMem()
	if err := errors.Join(writeFile(disk, "/data", labelFile, []byte(text)), writeFile(disk, "/data/partitions", "table", nil)); err != nil {
		t.Fatal(err)
	}
	return disk
}

func labelText(format int) string {
	text, _ := json.Marshal(label{Format: format, Cluster: "test"}.summed())
	return string(text)
}

func TestADirectoryInAnUnknownFormatIsRefusedUnchanged(t *testing.T) {
	for _, text := range []string{
		`{"format":1,"cluster":"test","node":0}`, // the first labels had no checksum
		labelText(1), labelText(oldestFormat - 1), labelText(diskFormat + 1),
		`{"format":60,"cluster":"test","node":0,"sum":"of another kind"}`,
		`{"name":"another program's"}`,
	} {
		readOnly := errorfs.Wrap(labelled(t, text), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				t.Errorf("with the label %s, %s was written to", text, op.Path)
			}
			return nil
		}))
		_, err := Start(Config{ClusterID: "test", Seeds: []string{"peer"}, FS: readOnly, Dir: "/data", Logger: slog.New(slog.DiscardHandler)})
		if !errors.Is(err, ErrUnknownFormat) || !errors.Is(CheckFormat(readOnly, "/data"), ErrUnknownFormat) {
			t.Errorf("with the label %s: %v", text, err)
		}
	}
}

func TestNoFlippedBitInALabelPassesForAnUnknownFormat(t *testing.T) {
	for bit := range 8 * len(labelText(diskFormat)) {
		text := []byte(labelText(diskFormat))
		text[bit/8] ^= 1 << (bit % 8)
		got, err := readLabel(labelled(t, string(text)), "/data")
		if harmless := err == nil && got == labelOf("test", 0); !harmless && !errors.Is(err, pebbledb.ErrDamaged) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAnEarlierFormatsLabelIsRaised(t *testing.T) {
	disk := labelled(t, labelText(oldestFormat))
	err := claim(pebbledb.Env{FS: disk, Dir: "/data"}, labelOf("test", 0))
	if got, _ := readLabel(disk, "/data"); err != nil || got.Format != diskFormat {
		t.Errorf("the label is %+v: %v", got, err)
	}
}

func TestSettingAsideAgainKeepsAllThatWasMovedBefore(t *testing.T) {
	disk := vfs.NewMem()
	err := errors.Join(
		writeFile(disk, "/data/damaged/raft", "moved", nil), writeFile(disk, "/data/damaged/partitions", "earlier", nil),
		writeFile(disk, "/data/partitions", "next", nil), setAside(disk, "/data", []string{logDir, "partitions"}),
	)
	for _, path := range []string{"raft/moved", "partitions/earlier", "partitions.2/next"} {
		if !exists(disk, "/data/damaged/"+path) || err != nil {
			t.Errorf("%s is not there; error: %v", path, err)
		}
	}
}

func TestADirectoryIsDurableWithAllItsNewParents(t *testing.T) {
	disk := vfs.NewCrashableMem()
	err := claim(pebbledb.Env{FS: disk, Dir: "/var/lib/data"}, labelOf("test", 0))
	if err != nil || !exists(disk.CrashClone(vfs.CrashCloneCfg{}), "/var/lib/data/"+labelFile) {
		t.Error("a loss of power took the directory; error:", err)
	}
}

// If the directory's own name is not durable, a loss of power takes all that the node has synced in it.
func TestADirectoryIsDurableThoughItsFirstStartWasKilled(t *testing.T) {
	for steps, killed := 0, true; killed; steps++ {
		disk, left := vfs.NewCrashableMem(), steps
		dying := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		killed = claim(pebbledb.Env{FS: dying, Dir: "/data"}, labelOf("test", 0)) != nil
		if err := claim(pebbledb.Env{FS: disk, Dir: "/data"}, labelOf("test", 0)); err != nil {
			t.Fatal(err)
		}
		if !exists(disk.CrashClone(vfs.CrashCloneCfg{}), "/data/"+labelFile) {
			t.Errorf("after a start that was killed at step %d, a loss of power took the directory", steps)
		}
	}
}

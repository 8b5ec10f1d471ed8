package node

import (
	"encoding/json"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/core/cluster"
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

func claimDir(disk vfs.FS, dir string) error {
	_, err := claim(&Config{FS: disk, Dir: dir, ClusterID: "test", Version: cluster.NewestVersion})
	return err
}

func labelText(format int) string {
	text, _ := json.Marshal(label{Format: format, Cluster: "test"}.summed())
	return string(text)
}

func TestADirectoryInAnUnknownFormatIsRefusedUnchanged(t *testing.T) {
	for _, text := range []string{
		`{"format":1,"cluster":"test","node":0}`, // the first labels had no checksum
		labelText(1), labelText(oldestFormat - 1), labelText(int(cluster.NewestVersion) + 1),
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
		if !errors.Is(err, ErrUnknownFormat) || !errors.Is(CheckFormat(readOnly, "/data", cluster.NewestVersion), ErrUnknownFormat) {
			t.Errorf("with the label %s: %v", text, err)
		}
	}
}

func TestNoFlippedBitInALabelPassesForAnUnknownFormat(t *testing.T) {
	for bit := range 8 * len(labelText(int(cluster.NewestVersion))) {
		text := []byte(labelText(int(cluster.NewestVersion)))
		text[bit/8] ^= 1 << (bit % 8)
		got, err := readLabel(labelled(t, string(text)), "/data", cluster.NewestVersion)
		if harmless := err == nil && got == labelOf(cluster.NewestVersion, "test", 0); !harmless && !errors.Is(err, pebbledb.ErrDamaged) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAnEarlierFormatsLabelIsRaised(t *testing.T) {
	disk := labelled(t, labelText(oldestFormat))
	err := claimDir(disk, "/data")
	if got, _ := readLabel(disk, "/data", cluster.NewestVersion); err != nil || got.Format != int(cluster.OldestVersion) {
		t.Errorf("the label is %+v: %v", got, err)
	}
}

func TestSettingAsideAgainKeepsAllThatWasMovedBefore(t *testing.T) {
	disk := vfs.NewMem()
	err := errors.Join(
		writeFile(disk, "/data/damaged/raft", "moved", nil), writeFile(disk, "/data/damaged/partitions", "earlier", nil),
		writeFile(disk, "/data/partitions", "next", nil), setAside(disk, "/data", []string{logDir, "partitions"}, nil),
	)
	for _, path := range []string{"raft/moved", "partitions/earlier", "partitions.2/next"} {
		if !exists(disk, "/data/damaged/"+path) || err != nil {
			t.Errorf("%s is not there; error: %v", path, err)
		}
	}
}

func TestADirectoryIsDurableWithAllItsNewParents(t *testing.T) {
	disk := vfs.NewCrashableMem()
	err := claimDir(disk, "/var/lib/data")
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
		killed = claimDir(dying, "/data") != nil
		if err := claimDir(disk, "/data"); err != nil {
			t.Fatal(err)
		}
		if !exists(disk.CrashClone(vfs.CrashCloneCfg{}), "/data/"+labelFile) {
			t.Errorf("after a start that was killed at step %d, a loss of power took the directory", steps)
		}
	}
}

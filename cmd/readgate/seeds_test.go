package main

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestADamagedFileOfSeedsStopsNoStart(t *testing.T) {
	for name, c := range map[string]struct {
		damage func(path string) error
		want   []string
	}{
		"garbled": {func(path string) error {
			return os.WriteFile(path, []byte("10.0.0.1:7500\n10.0.0.2:75\xff@\n\x00\x00\x00\n[::1]:7500\n"), 0o600)
		}, []string{"10.0.0.1:7500", "[::1]:7500"}},
		"unreadable": {func(path string) error { return os.Mkdir(path, 0o700) }, nil},
	} {
		path := filepath.Join(t.TempDir(), "seeds")
		must(t, c.damage(path))
		o := nodeOptions{tuning: newTuning()}
		o.clusterID, o.address, o.seedsFile = "blue", "127.0.0.1", pathValue(path)
		if err := o.resolve(true); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var log bytes.Buffer
		if got := keptSeeds(path, slog.New(slog.NewTextHandler(&log, nil))); !slices.Equal(got, c.want) || !strings.Contains(log.String(), "--seeds") {
			t.Errorf("%s: the seeds are %q, and the log says: %s", name, got, &log)
		}
	}
}

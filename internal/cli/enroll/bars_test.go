package enroll

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
)

func TestBarsAreReadOnlyWholeAndInTheirOwnCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "home", "seeds.barred")
		bars := cluster.Roster{Replaced: []cluster.HostID{1<<64 - 2}, Removed: []cluster.NodeID{4}}
		expect := func(when, clusterID string, want cluster.Roster, fails bool) {
			t.Helper()
			if got, err := ReadBars(path, clusterID); !reflect.DeepEqual(got, want) || (err != nil) != fails {
				t.Errorf("%s: got %+v, %v", when, got, err)
			}
		}
		go KeepBars(t.Context(), path, "blue", func() cluster.Roster { return bars }, slog.New(slog.DiscardHandler))
		time.Sleep(time.Second)
		synctest.Wait()
		expect("while it cannot be written", "blue", cluster.Roster{}, false)

		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		expect("once it can", "blue", bars, false)
		expect("in another cluster", "green", cluster.Roster{}, false)

		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, damaged := range [][]byte{nil, text[:len(text)/2], bytes.Replace(text, []byte("[4]"), []byte("[0]"), 1)} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			expect("with damage", "blue", cluster.Roster{}, true)
		}
	})
}

func TestBarsThatANodeHasDroppedLeaveTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seeds.barred")
	for _, bars := range []cluster.Roster{{Replaced: []cluster.HostID{2}}, {Replaced: []cluster.HostID{4}}, {}} {
		synctest.Test(t, func(t *testing.T) {
			go KeepBars(t.Context(), path, "blue", func() cluster.Roster { return bars }, slog.New(slog.DiscardHandler))
			time.Sleep(time.Second)
			if got, err := ReadBars(path, "blue"); err != nil || !reflect.DeepEqual(got, bars) {
				t.Errorf("got %+v, %v, want %+v", got, err, bars)
			}
		})
	}
}

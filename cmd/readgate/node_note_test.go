package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestANoteSpeaksOnlyForItsOwnNodeAndDirectory(t *testing.T) {
	notes := t.TempDir()
	// swap opens a node's note, and replaces its first byte.
	swap := func(id uint16, dir string, next byte) (found byte) {
		t.Helper()
		o := nodeOptions{tuning: &tuning{noteDir: pathValue(notes)}, clusterID: "c", id: id, dir: pathValue(dir)}
		note, err := o.openNote()
		if err != nil {
			t.Fatal(err)
		}
		found, note[0] = note[0], next
		return found
	}
	got := []byte{swap(0, "/a", 1), swap(1, "/a", 2), swap(0, "/a", 3), swap(0, "/copy", 4), swap(0, "/a", 5), swap(0, "/copy", 6)}
	if want := "\x00\x00\x01\x00\x03\x04"; string(got) != want {
		t.Errorf("got %v, want %v", got, []byte(want))
	}

	if err := os.Chmod(filepath.Join(notes, fmt.Sprint("readgate-", os.Geteuid())), 0o777); err != nil {
		t.Fatal(err)
	}
	if _, err := (&nodeOptions{tuning: &tuning{noteDir: pathValue(notes)}}).openNote(); err == nil {
		t.Error("it takes a note that other users can replace")
	}
}

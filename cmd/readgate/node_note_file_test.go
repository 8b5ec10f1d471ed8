package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"readgate/internal/cli/enroll"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/raftlog"
	"readgate/internal/verify/ports"
)

func TestANoteFileServesOneStartOfItsOwnNode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	fileOf := func(id uint16) noteFile {
		f, err := (&nodeOptions{clusterID: "c", id: id, dir: "/data", noteFilePath: pathValue(path)}).noteFile()
		must(t, err)
		return f
	}
	note := bytes.Repeat([]byte{7}, raftlog.NoteBytes)
	must(t, fileOf(1).leave(note))
	if _, err := fileOf(11).take(); err == nil {
		t.Error("another node took it")
	}
	for _, want := range [][]byte{note, nil} {
		if got, err := fileOf(1).take(); err != nil || !bytes.Equal(got, want) {
			t.Errorf("it took %d bytes, not %d: %v", len(got), len(want), err)
		}
	}
	must(t, os.WriteFile(path, []byte("\r\n"), 0o600))
	if got, err := fileOf(1).take(); got != nil || err != nil {
		t.Errorf("a blank file gave %q, %v", got, err)
	}
}

func TestANoteFileNeedsAPlaceOutsideTheData(t *testing.T) {
	dir := t.TempDir()
	for path, want := range map[string]string{filepath.Join(dir, "note"): "outside --dir", filepath.Join(t.TempDir(), "absent", "note"): "cannot write in"} {
		if _, err := (&nodeOptions{dir: pathValue(dir), noteFilePath: pathValue(path)}).noteFile(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", path, err)
		}
	}
}

// A single node has no peer that could notice.
func TestANoteFileShowsAnOldDiskInAnotherBoot(t *testing.T) {
	port, notes := ports.Reserve(t), t.TempDir()
	node := append(singleNode(t, port, notes), "--note-file", filepath.Join(t.TempDir(), "note"))
	data, old := filepath.Join(filepath.Dir(node[2]), "data"), filepath.Join(t.TempDir(), "old")
	run := func() {
		stop := startProgram(t, node...)
		awaitReady(t, port)
		must(t, stop(syscall.SIGTERM))
		must(t, os.RemoveAll(notes))
	}
	run()
	must(t, os.CopyFS(old, os.DirFS(data)))
	run()
	if program(t, append(node, "--dir", node[2])...).Run() == nil { // which must not use up the note
		t.Fatal("it started with a file as its directory")
	}
	must(t, os.RemoveAll(data))
	must(t, os.Rename(old, data))
	stop := startProgram(t, node...)
	eventually(t, "it says that its disk is old", func() bool {
		_, status := ask("GET", urlOf(port)+"/v1/cluster", "")
		return strings.Contains(status, "empty or an older copy")
	})
	must(t, stop(syscall.SIGTERM))
}

func TestAnOrdinalStartsBesideTheNoteOfAnotherOfItsNumbers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	fileOf := func(clusterID string, id uint16) noteFile {
		ordinal := &enroll.Ordinal{Number: cluster.NodeID(id % enroll.Ordinals)}
		f, err := (&nodeOptions{clusterID: clusterID, id: id, dir: "/data", noteFilePath: pathValue(path), ordinal: ordinal}).noteFile()
		must(t, err)
		return f
	}
	note := bytes.Repeat([]byte{7}, raftlog.NoteBytes)
	must(t, fileOf("c", 1003).leave(note))
	for _, f := range []noteFile{fileOf("c", 3), fileOf("c", 2003), fileOf("installed-anew", 3)} {
		if got, err := f.take(); got != nil || err != nil {
			t.Errorf("%s took %d bytes: %v", f.owner, len(got), err)
		}
	}
	if _, err := fileOf("c", 4).take(); err == nil {
		t.Error("another ordinal may share the file")
	}
	if got, err := fileOf("c", 1003).take(); err != nil || !bytes.Equal(got, note) {
		t.Errorf("its owner took %d bytes: %v", len(got), err)
	}
}

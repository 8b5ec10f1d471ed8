package main

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"readgate/internal/base/textfile"
	"readgate/internal/cli/enroll"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// noteOwnerFormat names a cluster and a node.
const noteOwnerFormat = "readgate-note %s %d "

// A noteFile holds a node's note from a clean stop until the next start, which may be on another host or in another boot.
//
// The note is moved, and never copied: one that outlived a later run would prove a disk from before that run.
// So the file does not exist while the node runs. It is one line of text, which a supervisor can carry to a ConfigMap and back.
type noteFile struct {
	path  string // "" if there is none
	owner string // with which the line starts
	// ordinal is set if the node enrols itself. Its file may then have the note of an earlier node with that ordinal.
	ordinal *enroll.Ordinal
}

func (o *nodeOptions) noteFile() (noteFile, error) {
	f := noteFile{string(o.noteFilePath), fmt.Sprintf(noteOwnerFormat, o.clusterID, o.id), o.ordinal}
	if f.path == "" {
		return f, nil
	}
	if within, err := filepath.Rel(string(o.dir), f.path); err == nil && filepath.IsLocal(within) {
		return f, errors.New("--note-file must lie outside --dir, or it would be put back with the data")
	}
	if err := unix.Access(filepath.Dir(f.path), unix.W_OK); err != nil {
		return f, fmt.Errorf("--note-file: cannot write in %s: %w", filepath.Dir(f.path), err)
	}
	return f, nil
}

// take returns the note, or nil, once the file is gone for good.
func (f noteFile) take() ([]byte, error) {
	if f.path == "" {
		return nil, nil
	}
	text, err := textfile.Read(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--note-file: %w", err)
	}
	line := strings.TrimSpace(string(text))
	if line == "" {
		return nil, nil
	}
	encoded, owned := strings.CutPrefix(line, f.owner)
	note, err := base64.StdEncoding.DecodeString(encoded)
	if !owned || err != nil || len(note) != raftlog.NoteBytes {
		if f.isOfOrdinal(line) {
			return nil, nil // it stays, since the node may yet take the number that it names
		}
		return nil, fmt.Errorf("--note-file: %s holds no note of this node: give each node a file of its own, or delete this one", f.path)
	}
	if err := os.Remove(f.path); err != nil { // of two processes that have read it, only one succeeds
		return nil, fmt.Errorf("--note-file: %w", err)
	}
	return note, pebbledb.SyncDir(vfs.Default, filepath.Dir(f.path))
}

// isOfOrdinal reports whether a line was left under any number of the node's ordinal. To have no note is always safe.
func (f noteFile) isOfOrdinal(line string) bool {
	var (
		clusterID string
		id        cluster.NodeID
	)
	_, err := fmt.Sscanf(line, noteOwnerFormat, &clusterID, &id)
	return err == nil && f.ordinal != nil && id%enroll.Ordinals == f.ordinal.Number
}

// leave moves a note, unless that is nil, into the file. The node must not be running.
func (f noteFile) leave(note []byte) error {
	if f.path == "" || note == nil {
		return nil
	}
	line := slices.Concat([]byte(f.owner), base64.StdEncoding.AppendEncode(nil, note), []byte("\n"))
	raftlog.RevokeNote(note)
	if err := durable.WriteFile(f.path, line, 0o600); err != nil {
		return fmt.Errorf("--note-file: %w", err)
	}
	return nil
}

package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"readgate/internal/node"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/raftlog"
)

const noteFileBytes = sha256.Size + raftlog.NoteBytes

// startWithNote starts a node with the note that its last process left. The function closes it, and leaves the note for the next.
func (o *nodeOptions) startWithNote(cfg node.Config) (n *node.Node, closeIt func() error, err error) {
	file, err := o.noteFile()
	if err != nil {
		return nil, nil, err
	}
	note, err := file.take()
	if err != nil {
		return nil, nil, err
	}
	cfg.NoteLasts, cfg.Birth = file.path != "", birthOf
	cfg.Note = func() []byte {
		memory, err := o.openNote()
		if err != nil {
			cfg.Logger.Warn("cannot keep a note for the next process, which will need word from every member; give --note-dir", "error", err)
			memory = make([]byte, raftlog.NoteBytes)
		}
		raftlog.AdoptNote(memory, note)
		note = memory
		return memory
	}
	if n, err = node.Start(cfg); err != nil {
		return nil, nil, errors.Join(err, file.leave(note))
	}
	return n, func() error {
		if err := n.Close(); err != nil {
			return err
		}
		return file.leave(note)
	}, nil
}

// openNote maps the file in which a node tells its next process how far its disk had come.
// It stays mapped until the process ends.
//
// The file starts with a hash of the host's boot and the node's directory. So a note never outlives
// a boot, even in a directory that does, and never speaks for a copy of the data at another path.
func (o *nodeOptions) openNote() ([]byte, error) {
	path, owner, err := o.placeOfNote(string(o.dir))
	if err != nil {
		return nil, err
	}
	if err := bringOutNote(path, owner); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	memory, err := unix.Mmap(int(f.Fd()), 0, noteFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return memory[len(owner):], nil
}

// placeOfNote returns the path of that file, and what it starts with if it is for the node in a directory.
func (o *nodeOptions) placeOfNote(nodeDir string) (path string, owner []byte, err error) {
	boot, err := bootID()
	if err != nil {
		return "", nil, err
	}
	dir, err := ownDirectory(o.noteDirectory())
	name, sum := sha256.Sum256(fmt.Appendln(nil, o.clusterID, o.id)), sha256.Sum256(fmt.Appendln(nil, boot, nodeDir))
	return filepath.Join(dir, fmt.Sprintf("%x", name[:16])), sum[:], err
}

func putBy(path string, owner []byte) string { return fmt.Sprintf("%s-%x", path, owner[:16]) }

// bringOutNote makes the file at path an owner's. Another's note is put by, under a name of its own. When
// that owner returns, its note still shows how far its disk had come, but no longer that it is the latest.
func bringOutNote(path string, owner []byte) error {
	found, err := os.ReadFile(path)
	if len(found) == noteFileBytes {
		if bytes.HasPrefix(found, owner) {
			return nil
		}
		err = os.Rename(path, putBy(path, found)) //nolint:forbidigo // no note outlives a boot
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	own, err := os.ReadFile(putBy(path, owner))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(own) != noteFileBytes {
		own = slices.Concat(owner, make([]byte, raftlog.NoteBytes))
	}
	raftlog.RevokeNote(own[len(owner):])
	return durable.WriteFile(path, own, 0o600)
}

func (t *tuning) noteDirectory() string {
	if t.noteDir != "" {
		return string(t.noteDir)
	}
	return defaultNoteDir
}

// ownDirectory returns a directory in parent that only this user can change.
func ownDirectory(parent string) (string, error) {
	dir := filepath.Join(parent, fmt.Sprint("readgate-", os.Geteuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	var info unix.Stat_t
	if err := unix.Lstat(dir, &info); err != nil {
		return "", err
	}
	if info.Mode&unix.S_IFMT != unix.S_IFDIR || int(info.Uid) != os.Geteuid() || info.Mode&0o022 != 0 {
		return "", fmt.Errorf("other users can change %s", dir)
	}
	return dir, nil
}

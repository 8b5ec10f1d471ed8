package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"readgate/internal/storage/raftlog"
)

// openNote maps the file in which a node tells its next process how far its disk had come.
// It stays mapped until the process ends.
//
// The file starts with a hash of the host's boot and the node's directory, and is replaced
// by a blank one if that differs. So a note never outlives a boot, even in a directory that
// does, and never speaks for a copy of the data at another path.
func (o *nodeOptions) openNote() ([]byte, error) {
	boot, err := bootID()
	if err != nil {
		return nil, err
	}
	dir, err := ownDirectory(o.noteDirectory())
	if err != nil {
		return nil, err
	}
	name := sha256.Sum256(fmt.Appendln(nil, o.clusterID, o.id))
	path, owner := filepath.Join(dir, fmt.Sprintf("%x", name[:16])), sha256.Sum256(fmt.Appendln(nil, boot, o.dir))
	blank := append(owner[:], make([]byte, raftlog.NoteBytes)...)
	found, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (len(found) != len(blank) || !bytes.HasPrefix(found, owner[:])) {
		err = renameio.WriteFile(path, blank, 0o600, renameio.WithTempDir(dir))
	}
	if err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	memory, err := unix.Mmap(int(f.Fd()), 0, len(blank), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return memory[len(owner):], nil
}

func (o *nodeOptions) noteDirectory() string {
	if o.noteDir != "" {
		return string(o.noteDir)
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

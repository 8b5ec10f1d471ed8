package mirror

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/storage/durable"
)

// The folders within transfer.SyncFolder.
const (
	stateFolder     = transfer.SyncFolder + "/state"
	draftsFolder    = transfer.SyncFolder + "/drafts"
	trashFolder     = transfer.SyncFolder + "/trash"     // has a folder for each day
	conflictsFolder = transfer.SyncFolder + "/conflicts" // has the cluster's copy of each file that is in conflict
)

const trashRetention = 7 * 24 * time.Hour

// A stamp is a hash of what changes whenever a file does. No file has the zero one.
type stamp uint64

func stampOf(info fs.FileInfo) stamp {
	stat := info.Sys().(*syscall.Stat_t)
	var fields [32]byte
	for i, field := range [...]int64{info.Size(), info.ModTime().UnixNano(), changedAt(stat).UnixNano(), int64(stat.Ino)} {
		binary.LittleEndian.PutUint64(fields[8*i:], uint64(field))
	}
	return stamp(xxh3.Hash(fields[:]) | 1)
}

// trustedStamp is zero if the file could change again within one tick of its file system's clock.
func trustedStamp(info fs.FileInfo) stamp {
	changed, tick := changedAt(info.Sys().(*syscall.Stat_t)), 20*time.Millisecond
	if changed.Nanosecond() == 0 {
		tick = 2 * time.Second
	}
	if time.Since(changed) < tick {
		return 0
	}
	return stampOf(info)
}

func deviceOf(info fs.FileInfo) any { return info.Sys().(*syscall.Stat_t).Dev }

var (
	errMoved   = errors.New("it keeps changing")
	errMounted = errors.New("it is on another file system, which needs a sync of its own")
)

// A disk reads and writes the files of a directory. It follows no link, and never destroys a file.
type disk struct {
	dir    string
	root   *os.File
	device any
	own    fs.FileInfo // of stateFolder
}

func openDisk(dir string) (*disk, error) {
	root, err := os.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		if err = transfer.MakeDir(dir); err == nil {
			root, err = os.Open(dir)
		}
	}
	if err != nil {
		return nil, err
	}
	d := &disk{dir: dir, root: root}
	if err := d.prepare(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s cannot be synced: %w", dir, err), root.Close())
	}
	return d, nil
}

func (d *disk) prepare() error {
	info, err := d.root.Stat()
	if err != nil {
		return err
	}
	d.device = deviceOf(info)
	folder, err := d.folder(stateFolder, true)
	if err != nil {
		return err
	}
	defer folder.Close()
	if d.own, err = folder.Stat(); err != nil {
		return err
	}
	ignore := d.path(transfer.SyncFolder + "/.gitignore")
	if _, err := os.Lstat(ignore); err == nil {
		return nil
	}
	return durable.WriteFile(ignore, []byte("*\n"), 0o666)
}

func (d *disk) path(name string) string { return filepath.Join(d.dir, name) }

// check fails if the directory is no longer the one that was opened.
func (d *disk) check() error {
	if now, err := os.Stat(d.path(stateFolder)); err != nil || !os.SameFile(now, d.own) {
		return fmt.Errorf("%s has gone, as when a directory is unmounted, moved or wiped, so the sync has stopped", d.path(stateFolder))
	}
	return nil
}

// folder opens one. With create it makes what is missing. os.Root would follow a link into .git.
func (d *disk) folder(name string, create bool) (*os.File, error) {
	at := d.root
	for part := range strings.SplitSeq(name, "/") {
		next, err := openAt(at, part, unix.O_DIRECTORY)
		if create && errors.Is(err, fs.ErrNotExist) {
			permissions := uint32(0o777)
			if part == transfer.SyncFolder { // it has copies of files that may be private
				permissions = 0o700
			}
			if err = unix.Mkdirat(int(at.Fd()), part, permissions); err == nil || errors.Is(err, fs.ErrExist) {
				if err = at.Sync(); err == nil {
					next, err = openAt(at, part, unix.O_DIRECTORY)
				}
			}
		}
		if at != d.root {
			at.Close()
		}
		if err != nil {
			return nil, err
		}
		at = next
	}
	info, err := at.Stat()
	if err == nil && deviceOf(info) != d.device {
		err = errMounted
	}
	if err != nil {
		return nil, errors.Join(err, at.Close())
	}
	return at, nil
}

func openAt(folder *os.File, name string, flags int) (*os.File, error) {
	for {
		fd, err := unix.Openat(int(folder.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o666)
		if err == nil {
			return os.NewFile(uintptr(fd), name), nil
		} else if !errors.Is(err, unix.EINTR) {
			return nil, err
		}
	}
}

// A file is what a name held when it was read.
type file struct {
	text
	stamp stamp
	mode  fs.FileMode
}

// read finds a file absent only if it surely is. One that is behind a link, or cannot be read, gives an error.
func (d *disk) read(name string) (file, error) {
	folder, err := d.folder(path.Dir(name), false)
	if errors.Is(err, fs.ErrNotExist) {
		return file{}, nil
	} else if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		for above := path.Dir(name); above != "."; above = path.Dir(above) {
			if info, err := os.Lstat(d.path(above)); err == nil && info.Mode()&fs.ModeSymlink != 0 {
				return file{}, errors.New("it is behind a link")
			}
		}
		return file{}, nil
	} else if err != nil {
		return file{}, err
	}
	defer folder.Close()
	return readIn(folder, path.Base(name))
}

func readIn(folder *os.File, name string) (file, error) {
	f, err := openAt(folder, name, unix.O_RDONLY|unix.O_NONBLOCK)
	if errors.Is(err, fs.ErrNotExist) {
		return file{}, nil
	} else if errors.Is(err, syscall.ELOOP) {
		return file{}, errors.New("it is a link or a special file")
	} else if err != nil {
		return file{}, err
	}
	defer f.Close()
	before, err := f.Stat()
	if err != nil || before.IsDir() {
		return file{}, err
	}
	if reason := transfer.Unfit("name", before); reason != "" {
		return file{}, errors.New(reason)
	}
	found := file{stamp: trustedStamp(before), mode: before.Mode().Perm()}
	content, err := io.ReadAll(io.LimitReader(f, readgate.MaxShardBytes))
	after, failure := f.Stat()
	if err = cmp.Or(err, failure); err == nil && stampOf(after) != stampOf(before) {
		err = errMoved
	}
	found.text = textOf(content)
	return found, err
}

// draft makes a new file, and syncs its content.
func draft(folder *os.File, name string, content []byte, mode fs.FileMode) error {
	f, err := openAt(folder, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	if _, err = f.Write(content); err == nil && mode != 0 {
		err = f.Chmod(mode)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// A writer changes files. They are durable once it has been flushed.
type writer struct {
	*disk
	changed map[string]bool // folders
}

func (d *disk) writer() *writer { return &writer{d, map[string]bool{}} }

// replace gives a name other content, or none. It fails with errMoved unless the name holds old.
// Whatever was there is moved to the trash in one step, and compared afterwards, so no save can come between the two.
func (w *writer) replace(name string, old file, next text) error {
	if isGitsHead(name, next.bytes) {
		return errors.New("git would take its folder for a repository")
	}
	folder, err := w.folder(path.Dir(name), next.sum != absent)
	if err != nil {
		return err
	}
	defer folder.Close()
	now := time.Now()
	asideFolder, aside := draftsFolder, rand.Text()
	if old.sum != absent {
		last := path.Base(name)
		asideFolder = path.Join(trashFolder, now.Format(time.DateOnly), path.Dir(name))
		aside = now.Format("150405.000000 ") + strings.ToValidUTF8(last[max(0, len(last)-200):], "")
	}
	other, err := w.folder(asideFolder, true)
	if err != nil {
		return err
	}
	defer other.Close()
	if next.sum != absent {
		if err := draft(other, aside, next.bytes, old.mode); err != nil {
			return errors.Join(err, unix.Unlinkat(int(other.Fd()), aside, 0))
		}
	}
	w.changed[path.Dir(name)], w.changed[asideFolder] = true, true
	here, there := durable.Place{Folder: folder, Name: path.Base(name)}, durable.Place{Folder: other, Name: aside}
	do, undo := func() error { return durable.Swap(here, there) }, func() error { return durable.Swap(here, there) }
	switch {
	case old.sum == absent:
		if err = durable.Move(there, here); err != nil {
			_ = unix.Unlinkat(int(other.Fd()), aside, 0) // or else the next start does
		}
		if now, _ := readIn(folder, here.Name); errors.Is(err, fs.ErrExist) && now.sum != absent {
			return errMoved
		}
		return err
	case next.sum == absent:
		do, undo = func() error { return durable.Move(here, there) }, func() error { return durable.Move(there, here) }
	}
	if err := do(); errors.Is(err, fs.ErrNotExist) {
		return errMoved
	} else if err != nil {
		return err
	}
	if displaced, err := readIn(other, aside); err != nil || displaced.sum != old.sum {
		_ = undo() // if it has been saved yet again, the earlier save stays in the trash
		return errMoved
	}
	if next.sum == absent {
		for above := path.Dir(name); above != "." && w.removeFolder(above) == nil; { // while they are empty
			above = path.Dir(above)
		}
	}
	return nil
}

func (w *writer) removeFolder(name string) error {
	above, err := w.folder(path.Dir(name), false)
	if err != nil {
		return err
	}
	defer above.Close()
	w.changed[path.Dir(name)] = true
	return unix.Unlinkat(int(above.Fd()), path.Base(name), unix.AT_REMOVEDIR)
}

func copyOf(name string) string { return conflictsFolder + "/" + name }

// hasCopy reports whether a conflict's copy may still be there.
func (d *disk) hasCopy(name string) bool {
	_, err := os.Lstat(d.path(copyOf(name)))
	return !errors.Is(err, fs.ErrNotExist)
}

// setCopy makes a conflict's copy, or removes it. One that somebody has edited goes to the trash like any file.
func (w *writer) setCopy(name string, content text) error {
	old, err := w.read(copyOf(name))
	if err != nil || old.sum == content.sum {
		return err
	}
	return w.replace(copyOf(name), old, content)
}

func (w *writer) flush() error {
	for name := range w.changed {
		folder, err := w.folder(name, false)
		if err == nil {
			err = errors.Join(folder.Sync(), folder.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			return err
		}
	}
	clear(w.changed)
	return nil
}

// sweep removes the drafts that a kill has left, and the days of the trash that have expired. No writer may be at work.
func (d *disk) sweep() error {
	root, err := os.OpenRoot(d.path(transfer.SyncFolder))
	if err != nil {
		return err
	}
	defer root.Close()
	err = root.RemoveAll(path.Base(draftsFolder))
	days, _ := fs.ReadDir(root.FS(), path.Base(trashFolder))
	for _, day := range days {
		if began, bad := time.ParseInLocation(time.DateOnly, day.Name(), time.Local); bad == nil && time.Since(began) > trashRetention+24*time.Hour {
			err = errors.Join(err, root.RemoveAll(path.Base(trashFolder)+"/"+day.Name()))
		}
	}
	return err
}

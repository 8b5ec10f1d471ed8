package mirror

import (
	"cmp"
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
	"readgate/internal/cli/worktree"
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

// isPast reports whether a file system's clock has moved on from one of its times, by some moment.
func isPast(changed, now time.Time) bool {
	tick := 2 * worktree.Tick
	if changed.Nanosecond() == 0 {
		tick = 2 * time.Second
	}
	return now.Sub(changed) >= tick
}

// trustedStamp is zero if the file could change again within one tick of its file system's clock.
func trustedStamp(info fs.FileInfo) stamp {
	if !isPast(changedAt(info.Sys().(*syscall.Stat_t)), time.Now()) {
		return 0
	}
	return stampOf(info)
}

func deviceOf(info fs.FileInfo) any { return info.Sys().(*syscall.Stat_t).Dev }

var (
	errMoved   = errors.New("it keeps changing")
	errWriting = stillWriting{}
	errSpelled = errors.New("the disk takes its name for another, which is spelled otherwise")
	errMounted = errors.New("it is on another file system, which needs a sync of its own")
)

// stillWriting is a kind of errMoved.
type stillWriting struct{}

func (stillWriting) Error() string { return "a program is still writing it" }
func (stillWriting) Unwrap() error { return errMoved }

// A disk reads and writes the files of a directory. It follows no link, and never destroys a file.
type disk struct {
	dir    string
	root   *os.File
	device any
	own    fs.FileInfo // of stateFolder
	// ignoresCase is said of the top. Any folder may differ.
	ignoresCase bool
	listings    listings
}

func openToRead(dir string) (*disk, error) {
	root, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	info, err := root.Stat()
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &disk{dir: dir, root: root, device: deviceOf(info)}, nil
}

func openDisk(dir string) (*disk, error) {
	d, err := openToRead(dir)
	if errors.Is(err, fs.ErrNotExist) {
		if err = transfer.MakeDir(dir); err == nil {
			d, err = openToRead(dir)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := d.prepare(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s cannot be synced: %w", dir, err), d.root.Close())
	}
	return d, nil
}

func (d *disk) prepare() error {
	folder, err := d.folder(stateFolder, true)
	if err != nil {
		return err
	}
	defer folder.Close()
	if d.own, err = folder.Stat(); err != nil {
		return err
	}
	_, err = os.Lstat(d.path(strings.ToUpper(stateFolder)))
	d.ignoresCase = err == nil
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
		if err == nil && !d.listings.has(at, part) {
			err = errors.Join(errSpelled, next.Close())
		}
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
	// born is when it was created, in nanoseconds, or 0 if the disk does not say.
	born    int64
	changed time.Time
}

// read finds a file absent only if it surely is. One that is behind a link, or cannot be read, gives an error.
func (d *disk) read(name string) (file, error) {
	folder, err := d.folder(path.Dir(name), false)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errSpelled) {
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
	found, err := readIn(folder, path.Base(name))
	if (found.sum != absent || err != nil) && !d.listings.has(folder, path.Base(name)) {
		return file{}, nil
	}
	return found, err
}

// lastChangeAbove returns when a name last came or went in the nearest folder above one.
func (d *disk) lastChangeAbove(name string) int64 {
	for name != "." {
		name = path.Dir(name)
		if info, err := os.Lstat(d.path(name)); err == nil {
			return info.ModTime().UnixNano()
		}
	}
	return 0
}

// open opens a file to ask about it.
func (d *disk) open(name string) (*os.File, error) {
	folder, err := d.folder(path.Dir(name), false)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return openAt(folder, path.Base(name), unix.O_RDONLY|unix.O_NONBLOCK)
}

// A writing says whether any program has a file open to write it.
type writing uint8

const (
	writerUnknown writing = iota
	writerNone
	writerOpen
)

// A file that is open is taken to be in the middle of a save for this long.
const longestSave = 5 * time.Second

func (d *disk) writerOf(name string) writing {
	folder, err := d.folder(path.Dir(name), false)
	if err != nil {
		return writerUnknown
	}
	defer folder.Close()
	return writerIn(folder, path.Base(name))
}

func writerIn(folder *os.File, name string) writing {
	f, err := openAt(folder, name, unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return writerUnknown
	}
	defer f.Close()
	return writerOf(f)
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
	found := file{stamp: trustedStamp(before), born: birthOf(f), changed: before.ModTime()}
	content, err := io.ReadAll(io.LimitReader(f, readgate.MaxShardBytes))
	after, failure := f.Stat()
	if err = cmp.Or(err, failure); err == nil && stampOf(after) != stampOf(before) {
		err = errMoved
	}
	found.text = textOf(content)
	return found, err
}

package mirror

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"readgate/internal/cli/transfer"
	"readgate/internal/storage/durable"
)

// A writer changes files. They are durable once it has been flushed.
type writer struct {
	*disk
	changed map[string]bool // folders
}

func (d *disk) writer() *writer { return &writer{d, map[string]bool{}} }

// replace gives a name other content, or none. It fails with errMoved unless the name holds old.
// Whatever was there is moved to the trash in one step, and compared afterwards, so no save can come between the two. It stays there if trashed is set.
func (w *writer) replace(name string, old file, next text, trashed bool) error {
	if isGitsHead(name, next.bytes) {
		return errors.New("git would take its folder for a repository")
	}
	folder, err := w.folder(path.Dir(name), next.sum != absent)
	if err != nil {
		return err
	}
	defer folder.Close()
	if old.sum != absent && writerIn(folder, path.Base(name)) == writerOpen && time.Since(old.changed) < longestSave {
		return errWriting
	}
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
		if err := draft(durable.Place{Folder: other, Name: aside}, next.bytes, durable.Place{Folder: folder, Name: path.Base(name)}, old.sum != absent); err != nil {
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
		if now, _ := readIn(folder, here.Name); errors.Is(err, fs.ErrExist) && !w.listings.has(folder, here.Name) {
			return errSpelled
		} else if errors.Is(err, fs.ErrExist) && now.sum != absent {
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
	if !trashed && writerIn(other, aside) != writerOpen {
		_ = unix.Unlinkat(int(other.Fd()), aside, 0) // or else it expires
	}
	if next.sum == absent {
		for above := path.Dir(name); above != "." && w.removeFolder(above) == nil; { // while they are empty
			above = path.Dir(above)
		}
	}
	return nil
}

// keep makes a file durable as it is, or its absence. Otherwise a loss of power could take it back behind its base, which would pass for an edit.
func (w *writer) keep(name string) error {
	for above := name; above != "."; {
		above = path.Dir(above)
		w.changed[above] = true
	}
	f, err := w.open(name)
	if err != nil {
		return nil // it has gone
	}
	return errors.Join(f.Sync(), f.Close())
}

// draft makes a new file that is to take a place, and syncs it. With replacing it gets the rights of the file that is there.
func draft(at durable.Place, content []byte, place durable.Place, replacing bool) error {
	flags := unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL
	first := at
	if !replacing { // it is born in its folder, to get the group and the access list that new files get there
		first = durable.Place{Folder: place.Folder, Name: transfer.SyncFolder + "-" + at.Name + "~"}
	}
	f, err := openAt(first.Folder, first.Name, flags)
	if err != nil {
		return err
	}
	defer f.Close()
	if replacing {
		err = copyRights(place, f)
	} else if err = durable.Move(first, at); err != nil {
		err = errors.Join(err, unix.Unlinkat(int(first.Folder.Fd()), first.Name, 0))
	}
	if err == nil {
		_, err = f.Write(content)
	}
	return errors.Join(err, f.Sync())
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
	return w.replace(copyOf(name), old, content, true)
}

func (w *writer) flush() error {
	for name := range w.changed {
		folder, err := w.folder(name, false)
		if err == nil {
			err = errors.Join(folder.Sync(), folder.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, errSpelled) {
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

// thinning bounds the trash of a shard that changes all day. It drops only texts that have come from the cluster, and that nobody has edited.
type thinning struct {
	mu    sync.Mutex
	files map[string]*received
}

// received is the last text that has replaced a file.
type received struct {
	sum  sum
	kept *rate.Limiter
}

func (t *thinning) received(name string, content sum) {
	const atOnce, thenEvery = 10, 10 * time.Minute
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.files == nil {
		t.files = map[string]*received{}
	}
	if content == absent {
		delete(t.files, name)
		return
	} else if t.files[name] == nil {
		t.files[name] = &received{kept: rate.NewLimiter(rate.Every(thenEvery), atOnce)}
	}
	t.files[name].sum = content
}

// keeps reports whether a text that is being replaced goes to the trash.
func (t *thinning) keeps(name string, content sum) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.files[name]
	return last == nil || last.sum != content || last.kept.Allow()
}

package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fsnotify/fsnotify"

	"readgate/internal/cli/worktree"
)

const (
	// A file is left alone until it has been quiet for this long, since an editor saves in several steps.
	quietFor = 150 * time.Millisecond
	// One that is written without a pause is read after this long all the same.
	longestWrite = 700 * time.Millisecond
)

// A watch collects the names under which something has happened. It goes on during a pass.
type watch struct {
	dir      string
	watcher  *fsnotify.Watcher
	isSynced func(name string) bool

	mu      sync.Mutex
	folders map[string]bool // that are watched
	events  map[string]burst
	// removals are those of synced files, with no pause between them.
	removals burst
	// created and unlinked have when that was last heard of each synced file. Events from before deaf may have been lost.
	created, unlinked map[string]time.Time
	deaf              time.Time
}

// A burst is the events under one name. A folder's is empty or ends in a slash.
type burst struct{ first, last time.Time }

func newWatch(dir string, reaches, isSynced func(name string) bool) (*watch, error) {
	watcher, err := fsnotify.NewBufferedWatcher(4096)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be watched: %w", dir, err)
	}
	w := &watch{dir: dir, watcher: watcher, isSynced: isSynced, folders: map[string]bool{}, events: map[string]burst{}}
	w.created, w.unlinked = map[string]time.Time{}, map[string]time.Time{}
	go func() {
		for event := range watcher.Events {
			if name, err := filepath.Rel(dir, event.Name); err == nil && reaches(name) {
				w.heard(name, event)
			}
		}
	}()
	go func() {
		for range watcher.Errors { // events have been lost
			w.mu.Lock()
			w.touch("")
			w.deaf = time.Now()
			w.mu.Unlock()
		}
	}()
	return w, nil
}

// add watches a folder. It comes before the folder is listed, so that nothing falls between the two.
func (w *watch) add(folder string) error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	w.folders[folder] = true
	w.mu.Unlock()
	err := w.watcher.Add(filepath.Join(w.dir, folder))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || err == nil { // the scan will find the same
		return nil
	}
	return fmt.Errorf("%s cannot be watched: raise fs.inotify.max_user_watches or the limit on open files, or exclude some folders (%w)", filepath.Join(w.dir, folder), err)
}

func (w *watch) heard(name string, event fsnotify.Event) {
	gone := event.Has(fsnotify.Remove | fsnotify.Rename)
	info, err := os.Lstat(event.Name)
	w.mu.Lock()
	defer w.mu.Unlock()
	if isScratch(name) && !w.folders[name+"/"] && (err != nil || !info.IsDir()) {
		return
	}
	if now := time.Now(); gone && err != nil && (w.folders[name+"/"] || w.isSynced(name)) {
		if now.Sub(w.removals.last) > quietFor {
			w.removals.first = now
		}
		w.removals.last = now
	}
	if event.Has(fsnotify.Create) && w.isSynced(name) {
		w.created[name] = time.Now()
	}
	if event.Has(fsnotify.Remove) && w.isSynced(name) {
		w.unlinked[name] = time.Now()
	}
	if name == "." {
		w.touch("")
		return
	}
	if w.touch(name); w.folders[name+"/"] || err == nil && info.IsDir() {
		w.touch(name + "/")
	}
	if gone && w.folders[name+"/"] {
		w.deaf = time.Now()
		for folder := range w.folders { // the watches beneath one that has moved would go on under their old names
			if strings.HasPrefix(folder, name+"/") {
				delete(w.folders, folder)
				_ = w.watcher.Remove(filepath.Join(w.dir, folder)) // it may have ended by itself
			}
		}
	}
}

func (w *watch) touch(name string) {
	now := time.Now()
	w.events[name] = burst{cmp.Or(w.events[name].first, now), now}
}

// isRemoving reports whether files are going one after the other. All may go, so a pass waits to see.
func (w *watch) isRemoving() bool {
	const longestRemoval = time.Minute
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.removals.last) < quietFor && time.Since(w.removals.first) < longestRemoval
}

// take moves the names that have settled into some work. It returns when the oldest of the others was first heard of, or else now.
func (w *watch) take(into *work) (oldest time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	oldest = now
	for name, b := range w.events {
		switch {
		case now.Sub(b.last) < quietFor && now.Sub(b.first) < longestWrite:
			if b.first.Before(oldest) {
				oldest = b.first
			}
			continue
		case name == "" || strings.HasSuffix(name, "/"):
			into.folders[name] = true
		default:
			into.files[name] = true
		}
		delete(w.events, name)
	}
	return oldest
}

// missed notes that some files may have been replaced before the watch began.
func (w *watch) missed(names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		w.unlinked[name] = time.Now()
	}
}

// hasYetToHear reports whether the news of how a file has come may still be on its way.
func (w *watch) hasYetToHear(name string, born int64) bool {
	const longestDelay = 2 * time.Second
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.created[name].Before(time.Unix(0, born)) && time.Since(time.Unix(0, born)).Abs() < longestDelay
}

// goneAfter returns a time before a file was unlinked, or 0 if that was not heard. The file is given by its birth.
func (w *watch) goneAfter(name string, born int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.unlinked[name].After(time.Unix(0, born)) {
		return 0
	}
	return w.unlinked[name].Add(-worktree.Moment).UnixNano()
}

// renamedOver reports whether one file is known to have taken another's place by renames alone, as in an editor's save. Git unlinks the old one first.
// The files are given by their births.
func (w *watch) renamedOver(name string, old, next int64) bool {
	if w == nil || old == 0 {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.created[name].Before(time.Unix(0, next)) && w.unlinked[name].Before(time.Unix(0, old)) && w.deaf.Before(time.Unix(0, old))
}

// isSaving reports whether a file that was found empty or gone may have been in the middle of a save, or of a removal of many.
// A pass comes upon such a file if its shard has changed, or if it looks at them all.
func (w *watch) isSaving(name string) bool {
	if w == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	_, heard := w.events[name]
	return heard
}

package mirror

import (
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
)

const (
	// A file is left alone until it has been quiet for this long, since an editor saves in several steps.
	quietFor = 150 * time.Millisecond
	// One that is written without a pause is read after this long all the same.
	longestWrite = 700 * time.Millisecond
)

// A watch collects the names under which something has happened. It goes on during a pass.
type watch struct {
	dir     string
	watcher *fsnotify.Watcher

	mu      sync.Mutex
	folders map[string]bool // that are watched
	events  map[string]burst
	// removed is when a file last went. None is taken for gone until that has stopped, since all may be going.
	removed time.Time
}

// A burst is the events under one name. A folder's is empty or ends in a slash.
type burst struct {
	first, last time.Time
	gone        bool
}

func newWatch(dir string, covers func(name string) bool) (*watch, error) {
	watcher, err := fsnotify.NewBufferedWatcher(4096)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be watched: %w", dir, err)
	}
	w := &watch{dir: dir, watcher: watcher, folders: map[string]bool{}, events: map[string]burst{}}
	go func() {
		for event := range watcher.Events {
			if name, err := filepath.Rel(dir, event.Name); err == nil && covers(name) {
				w.heard(name, event)
			}
		}
	}()
	go func() {
		for range watcher.Errors { // events have been lost
			w.mu.Lock()
			w.touch("", true)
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
	if name == "." {
		w.touch("", gone)
		return
	}
	if w.touch(name, gone); w.folders[name+"/"] || err == nil && info.IsDir() {
		w.touch(name+"/", gone)
	}
	if gone && w.folders[name+"/"] {
		for folder := range w.folders { // the watches beneath one that has moved would go on under their old names
			if strings.HasPrefix(folder, name+"/") {
				delete(w.folders, folder)
				_ = w.watcher.Remove(filepath.Join(w.dir, folder)) // it may have ended by itself
			}
		}
	}
}

func (w *watch) touch(name string, gone bool) {
	b, now := w.events[name], time.Now()
	if b.first.IsZero() {
		b.first = now
	}
	if b.last, b.gone = now, gone; gone {
		w.removed = now
	}
	w.events[name] = b
}

// take moves the names that have settled into some work. It returns when the oldest of the others was first heard of, or else now.
func (w *watch) take(into *work) (oldest time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	oldest = now
	for name, b := range w.events {
		switch {
		case b.isBusy(now) || b.gone && now.Sub(w.removed) < quietFor && now.Sub(b.first) < longestRemoval:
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

// longestRemoval is how long the removal of other files can put off a deletion.
const longestRemoval = time.Minute

func (b burst) isBusy(now time.Time) bool {
	return now.Sub(b.last) < quietFor && now.Sub(b.first) < longestWrite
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

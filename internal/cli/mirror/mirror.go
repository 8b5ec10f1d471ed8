// Package mirror is readgate sync: it keeps a directory and a folder of shards in step, both ways.
//
// It promises that a change on either side is copied, merged or reported as a conflict, and never dropped; that whatever it
// replaces goes to a trash; that it may be killed at any moment; and that it writes neither outside the directory nor into .git.
//
// It sends a change only if that is known to have been made on the text that the two sides last shared; see weigh.
//
// A pass finds the files that may be out of step, and a batch reads them and their shards, asks decide, and acts.
// The feed, the watcher and the stamps only say where to look. Nothing is decided from them.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/cli/worktree"
)

// Config says what is to be kept in step.
type Config struct {
	Client      *admin.Client
	Dir, Prefix string
	Exclude     transfer.Patterns
	Progress    transfer.Progress
	// Report is told of one event at a time.
	Report func(Event)
	// Die ends the process, when the record can no longer be written. That is as safe as a kill.
	Die func(error)
}

// An Event is something that was done, or could not be.
type Event struct {
	Kind Kind
	Name string // the file's, from the top of the directory
	Why  string
	Copy string // the path of a conflict's copy of the shard
}

// A Kind is a kind of Event. Its text is a metric's label.
type Kind string

// The kinds. A Conflict or a LeftOut is reported once, however long it lasts.
const (
	Sent         Kind = "sent"
	Received     Kind = "received"
	Merged       Kind = "merged"
	DeletedShard Kind = "deleted_shard"
	DeletedFile  Kind = "deleted_file"
	Conflict     Kind = "conflict"
	LeftOut      Kind = "left_out"
	Notice       Kind = "notice"
)

// scratch matches the files that editors and file managers keep for themselves.
var scratch = transfer.Patterns{"*~", ".*.sw[a-px]", ".#*", "#*#", ".DS_Store", ".goutputstream-*", "*___jb_???___", ".~lock.*#", "~$*"}

// A Mirror is a directory that is open for syncing.
type Mirror struct {
	Config
	remote remote
	disk   *disk
	state  *state
	watch  *watch // nil unless it follows
	// someFile is one that was last found to exist.
	someFile string
	repos    sync.Map // has a *worktree.Repo for each top
	outside  *worktree.View
	thinning thinning
	// watched is set once it has looked at every file, and follows.
	watched bool

	mu       sync.Mutex
	troubles map[string]Event // the conflicts and the files left out
	inStep   time.Time        // see Lag
}

// Open makes the directory if need be, and locks it.
func Open(cfg Config) (_ *Mirror, err error) {
	m := &Mirror{Config: cfg, remote: remote{cfg.Client, cfg.Prefix}, outside: worktree.Outside(), troubles: map[string]Event{}, inStep: time.Now()}
	dir, err := filepath.Abs(cfg.Dir)
	if err = cmp.Or(err, cfg.Exclude.Check()); err != nil {
		return nil, err
	}
	if dir = worktree.Resolve(dir); slices.ContainsFunc(strings.Split(dir, "/"), isGits) {
		return nil, fmt.Errorf("%s is git's own: sync the work tree", cfg.Dir)
	}
	if m.disk, err = openDisk(dir); err != nil {
		return nil, err
	}
	if m.state, err = openState(m.disk.path(stateFolder), cfg.Die); err != nil {
		return nil, errors.Join(err, m.disk.root.Close())
	}
	if err = m.disk.sweep(); m.state.Origin != "" && m.state.Prefix != cfg.Prefix {
		err = fmt.Errorf("%s is synced with --prefix %s: give that, or delete %s to begin again with another", cfg.Dir, cmp.Or(m.state.Prefix, "/"), m.disk.path(stateFolder))
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Close unlocks the directory.
func (m *Mirror) Close() error { return errors.Join(m.state.close(), m.disk.root.Close()) }

// leftOut reports whether a last name is never synced, be it a file's or a folder's.
func (m *Mirror) leftOut(name string) bool {
	if isGits(name) || strings.EqualFold(name, transfer.SyncFolder) || m.Exclude.Match(name) {
		return true
	}
	return m.disk.ignoresCase && slices.ContainsFunc(m.Exclude, func(pattern string) bool {
		return transfer.Patterns{worktree.Fold(pattern)}.Match(worktree.Fold(name))
	})
}

// isScratch reports whether a file is an editor's own.
func isScratch(name string) bool {
	name = name[strings.LastIndexByte(name, '/')+1:]
	// Most names are spared the patterns.
	return name != "" && (strings.IndexByte(".#~", name[0]) >= 0 || strings.IndexByte("~_", name[len(name)-1]) >= 0) && scratch.Match(name)
}

// reaches reports whether a folder is synced, or a file is unless it is scratch.
func (m *Mirror) reaches(name string) bool {
	for part := range strings.SplitSeq(name, "/") {
		if m.leftOut(part) {
			return false
		}
	}
	return true
}

// covers reports whether a file is synced.
func (m *Mirror) covers(name string) bool { return m.reaches(name) && !isScratch(name) }

// Once brings everything into step. It rides out a failover, and waits a little for git.
func (m *Mirror) Once(ctx context.Context) error {
	const waitForGit = 5 * time.Second
	w := m.newWork()
	w.folders[""] = true
	var firstFailure time.Time
	for reached := false; ; {
		err := m.catchUp(ctx, w)
		if err == nil {
			reached = true
			_, err = m.pass(ctx, w)
		}
		firstFailure = cmp.Or(firstFailure, time.Now())
		var patience time.Duration
		switch {
		case isGitsDelay(err):
			patience = waitForGit
		case errors.As(err, new(outage)) && (reached || codeOf(err) != ""): // and not a mistaken URL
			patience = timing.MaxSilence
		}
		if time.Since(firstFailure) >= patience || !wait.For(ctx, retryAfter) {
			return err
		}
	}
}

const retryAfter = 250 * time.Millisecond

// catchUp adds the cluster's changes up to the present.
func (m *Mirror) catchUp(ctx context.Context, w *work) error {
	for {
		page, err := m.remote.changes(ctx, w.origin, w.through, false)
		if err != nil {
			return err
		}
		if m.note(w, page); !page.More {
			return nil
		}
	}
}

func (m *Mirror) report(e Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Report(e)
}

func (m *Mirror) setTrouble(e Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.troubles[e.Name] != e {
		m.troubles[e.Name] = e
		m.Report(e)
	}
}

func (m *Mirror) endTrouble(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.troubles, name)
}

// troubled returns the names that are in conflict or left out, and match.
func (m *Mirror) troubled(match func(name string) bool) (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name := range m.troubles {
		if match(name) {
			names = append(names, name)
		}
	}
	return names
}

// Count returns the number of files that are now in Conflict, or LeftOut.
func (m *Mirror) Count(kind Kind) int {
	return len(m.troubled(func(name string) bool { return m.troubles[name].Kind == kind }))
}

// Lag is how long ago the two sides were last known to be in step, but for the files that Count counts.
func (m *Mirror) Lag() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.inStep)
}

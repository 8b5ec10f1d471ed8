package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/operator"
)

const (
	batchFiles = 400 // each may be two writes, with its entry in the trash
	batchBytes = 4 << 20
	workers    = 4
	// rounds bounds the tries of one pass at a file that keeps changing.
	rounds = 5
)

// work is what may have changed since the last pass.
type work struct {
	files   map[string]bool
	folders map[string]bool // each is empty or ends in a slash, and stands for all beneath it
	// versions has the shards that have changed in the cluster of that origin through a position, by their files' names.
	versions map[string]readgate.Position
	origin   string
	through  readgate.Position
}

func (m *Mirror) newWork() *work {
	w := &work{map[string]bool{}, map[string]bool{}, map[string]readgate.Position{}, m.state.Origin, m.state.Since}
	if !slices.Equal(m.state.Exclude, m.Exclude) || m.state.Format != stateFormat { // changes that were passed over may count now
		w.through, w.origin = 0, ""
	}
	return w
}

// note adds a page of the cluster's changes.
func (m *Mirror) note(w *work, page operator.Versions) {
	if page.Origin != w.origin {
		clear(w.versions)
	}
	w.origin, w.through = page.Origin, page.Next
	for shard, version := range page.Shards {
		if name, ok := strings.CutPrefix(shard, m.Prefix); ok && readgate.ValidShard(shard) && m.covers(name) {
			w.versions[name] = version
		}
	}
}

// A pass does some work.
type pass struct {
	*Mirror
	*work
	git *checkouts
	// ignored has the files without a base that git ignores.
	ignored map[string]bool
	// empty is set if the directory had no files when the pass began.
	empty bool
	// exported has the bases of an export or an import, which serve for files that have no entry.
	exported   transfer.Bases
	exportedAt time.Time

	mu     sync.Mutex
	failed map[string]error
}

// pass returns the files that kept changing. If it fails, the work is still to be done.
func (m *Mirror) pass(ctx context.Context, w *work) (again []string, err error) {
	p := &pass{Mirror: m, work: w, git: m.newCheckouts(), failed: map[string]error{}}
	if err := p.begin(ctx); err != nil {
		return nil, err
	}
	here, gone, err := p.candidates(ctx)
	if err != nil {
		return nil, err
	}
	m.Progress.Begin("Syncing", len(here)+len(gone))
	if p.empty { // those conflicts must be on record before a new file hides that it was
		if err := p.runAll(ctx, gone); err != nil {
			return nil, err
		}
		gone = nil
	}
	names := append(here, gone...) // a rename's new name comes before its old one goes
	for round := 0; round < rounds && len(names) > 0; round++ {
		if err := p.runAll(ctx, names); err != nil {
			return nil, err
		}
		if p.watch == nil && round < rounds-1 && errors.Is(errors.Join(slices.Collect(maps.Values(p.failed))...), errWriting) {
			wait.For(ctx, retryAfter<<round) // no later pass will come
		}
		// Any failure gets a second try, since another batch may have been in its way.
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(p.failed)), func(name string) bool { return round > 0 && !errors.Is(p.failed[name], errMoved) })
	}
	for _, name := range slices.Sorted(maps.Keys(p.failed)) {
		if failure := p.failed[name]; !errors.Is(failure, errMoved) || p.watch == nil {
			m.setTrouble(Event{Kind: LeftOut, Name: name, Why: strings.TrimSuffix(reasonOf(failure), ".")})
		}
	}
	if err := p.checkFiles(ctx); err != nil {
		return nil, err
	}
	reached := bookmark{Prefix: m.Prefix, Origin: w.origin, Since: w.through, Exclude: m.Exclude, Marks: m.state.Marks}
	if w.folders[""] { // each file has been seen since, with its base, or else has a mark of its own
		reached.Marks = p.git.marks()
	}
	return names, m.state.mark(reached, false)
}

func reasonOf(err error) string {
	if reason := transfer.Misfit(err); reason != "" {
		return reason
	}
	return err.Error()
}

func (p *pass) begin(ctx context.Context) (err error) {
	if err := p.git.begin(ctx); err != nil {
		return err
	}
	if err := cmp.Or(p.git.checkApart(), p.checkFiles(ctx)); err != nil {
		return err
	}
	if p.origin != p.state.Origin { // nothing that is recorded is true of this cluster
		if p.state.Origin != "" {
			p.report(Event{Kind: Notice, Why: "This is another cluster, or it has been restored. Nothing will be deleted, and each file that differs from its shard is a conflict."})
		}
		first := p.state.Origin == ""
		if err := p.state.mark(bookmark{Prefix: p.Prefix, Origin: p.origin, Exclude: p.Exclude, Marks: p.git.marks()}, true); err != nil {
			return err
		}
		if p.folders[""] = true; first {
			if info, err := os.Stat(p.disk.path(transfer.BasesFile)); err == nil {
				p.exported, _ = transfer.ReadBases(p.disk.path(transfer.BasesFile)) // without them more files are in conflict
				p.exportedAt = info.ModTime()
			}
		}
	}
	if p.empty = p.isEmpty(ctx); p.empty {
		p.folders[""] = true
	}
	return nil
}

// checkFiles fails if the files are not to be trusted: the directory has gone, or git is changing them.
func (p *pass) checkFiles(ctx context.Context) error {
	if err := p.disk.check(); err != nil {
		return err
	}
	return p.git.check(ctx)
}

// isEmpty takes no notice of hidden files, which rm * leaves.
func (p *pass) isEmpty(ctx context.Context) bool {
	if info, err := os.Lstat(p.disk.path(p.someFile)); err == nil && info.Mode().IsRegular() {
		return false
	}
	hidden := func(name string) bool { return name[0] == '.' || p.leftOut(name) }
	return transfer.Walk(ctx, p.disk.dir, "", hidden, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && !isScratch(name) {
			p.someFile = name
			return fs.SkipAll
		}
		return nil
	}) == nil
}

// candidates returns the files that may be out of step. Those of gone have a base, and no scan has seen them.
func (p *pass) candidates(ctx context.Context) (here, gone []string, err error) {
	found := maps.Clone(p.files)
	for name, version := range p.versions {
		if version > p.state.entry(name).version {
			found[name] = true
		}
	}
	if p.folders[""] {
		p.folders = map[string]bool{"": true}
	}
	seen := map[string]bool{}
	for folder := range p.folders {
		if err := p.scan(ctx, folder, seen, found); err != nil {
			return nil, nil, err
		}
	}
	if len(p.folders) > 0 {
		unseen := p.state.names(func(name string, e *entry) bool {
			return (e.unsettled() || e.base != absent && !seen[name]) && p.scanned(name)
		})
		for _, name := range append(unseen, p.troubled(p.scanned)...) {
			found[name] = true
		}
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(found)), func(name string) bool { return !p.covers(name) || strings.HasSuffix(name, "/") })
	err = p.findIgnored(ctx, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return p.state.entry(name).base != absent }))
	for _, name := range names {
		switch e := p.state.entry(name); {
		case p.ignored[name] && p.versions[name] <= e.version && !e.unsettled():
			p.endTrouble(name)
		case seen[name] || e.base == absent:
			here = append(here, name)
		default:
			gone = append(gone, name)
		}
	}
	return here, gone, err
}

// scanned reports whether a name is beneath one of the work's folders.
func (p *pass) scanned(name string) bool {
	for end := 0; !p.folders[name[:end]]; {
		next := strings.IndexByte(name[end:], '/')
		if next < 0 {
			return false
		}
		end += next + 1
	}
	return true
}

// scan adds the files beneath a folder to seen, and to changed if their stamps are not those recorded.
func (p *pass) scan(ctx context.Context, folder string, seen, changed map[string]bool) error {
	if opened, err := p.disk.folder(folder+".", false); err != nil {
		return nil // if it has files, reading them will say why
	} else if err := errors.Join(opened.Close(), p.watch.add(folder)); err != nil {
		return err
	}
	return transfer.Walk(ctx, p.disk.dir, folder, p.leftOut, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.IsDir() && deviceOf(info) != p.disk.device {
			err = errMounted
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			if wrapped, ok := errors.AsType[*fs.PathError](err); ok {
				err = wrapped.Err
			}
			p.setTrouble(Event{Kind: LeftOut, Name: name + "/", Why: err.Error()})
			if info != nil {
				return fs.SkipDir
			}
		case info.IsDir():
			p.endTrouble(name + "/")
			if _, err := p.git.of(ctx, name); err != nil { // which gives a repository its mark
				return err
			}
			return p.watch.add(name + "/")
		default:
			if seen[name] = true; stampOf(info) != p.state.entry(name).stamp {
				changed[name] = true
			}
		}
		return nil
	})
}

func (p *pass) runAll(ctx context.Context, names []string) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for some := range slices.Chunk(names, batchFiles) {
		group.Go(func() error { return p.run(running, some) })
	}
	return group.Wait()
}

// ended is told how each job has ended.
func (p *pass) ended(j *job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, again := p.failed[j.name]; !again {
		p.Progress.Add(1, int64(len(j.want.bytes)))
	}
	delete(p.failed, j.name)
	switch {
	case errors.Is(j.failure, errHidden):
		p.endTrouble(j.name)
	case j.failure != nil:
		p.failed[j.name] = j.failure
	case j.conflict != noCause:
		p.setTrouble(Event{Kind: Conflict, Name: j.name, Why: causes[j.conflict], Copy: p.disk.path(copyOf(j.name))})
	default:
		p.endTrouble(j.name)
	}
}

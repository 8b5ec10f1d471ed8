package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/server/operator"
)

const (
	// beat is how often a Mirror that follows looks for work.
	beat = 50 * time.Millisecond
	// Every file is looked at this often, since a watcher hears nothing of another machine's writes, and a file that was left out may go through now.
	rescanEvery = time.Minute
)

// news is an answer of the feed.
type news struct {
	page operator.Versions
	err  error
}

// Follow keeps everything in step until ctx ends. It calls ready after its first pass. It waits out any outage, and any work of git's.
func (m *Mirror) Follow(ctx context.Context, ready func()) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	isSynced := func(name string) bool { return m.state.entry(name).base != absent }
	if m.watch, err = newWatch(m.disk.dir, m.reaches, isSynced); err != nil {
		return err
	}
	defer m.watch.watcher.Close()
	f := follower{Mirror: m, work: m.newWork(), ready: ready}
	feed := make(chan news)
	go m.listen(ctx, f.work.origin, f.work.through, feed)
	beats := time.NewTicker(beat)
	defer beats.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case n := <-feed:
			err = f.hear(n)
		case <-beats.C:
			err = f.step(ctx)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// listen follows the cluster's changes.
func (m *Mirror) listen(ctx context.Context, origin string, since readgate.Position, feed chan<- news) {
	for caughtUp := false; ; {
		page, err := m.remote.changes(ctx, origin, since, caughtUp)
		select {
		case feed <- news{page, err}:
		case <-ctx.Done():
			return
		}
		switch caughtUp = err == nil && !page.More; {
		case err != nil:
			wait.For(ctx, retryAfter)
			continue
		case caughtUp: // a busy cluster would otherwise be asked after each commit
			wait.For(ctx, beat)
		}
		origin, since = page.Origin, page.Next
	}
}

// A follower is the loop of Follow.
type follower struct {
	*Mirror
	work  *work
	ready func()
	// heard is when the feed last reached the present, or zero if it is behind.
	heard            time.Time
	scanned, retryAt time.Time
	stepped          time.Time
	checked          time.Time // the directory and the conflicts' copies
	// After a git command every file is looked at, so that the command soon casts no more doubt. That waits until scanAt.
	scanAt time.Time
	// behind is when files were first left for the next pass, if any are.
	behind time.Time
	// Passes have been put off since stalled. said is why, once that has been reported.
	stalled time.Time
	said    string
}

func (f *follower) hear(n news) error {
	if f.heard = (time.Time{}); n.err != nil {
		return f.stall(n.err)
	}
	if f.note(f.work, n.page); !n.page.More {
		f.heard = time.Now()
	}
	return nil
}

// step makes a pass, if there is work.
func (f *follower) step(ctx context.Context) error {
	const checkEvery = 500 * time.Millisecond
	w, now := f.work, time.Now()
	if now.Sub(f.checked) > checkEvery {
		if err := f.disk.check(); err != nil {
			return err
		}
		for _, name := range f.troubled(func(name string) bool { return f.troubles[name].Kind == Conflict && !f.disk.hasCopy(name) }) {
			w.files[name] = true
		}
		f.checked = time.Now()
	}
	if f.heard.IsZero() || now.Before(f.retryAt) || f.watch.isRemoving() {
		return nil
	}
	stirred, unseen := f.lastStir()
	if time.Since(stirred).Abs() < quietFor && now.Sub(f.stepped) < longestWrite { // a command has several steps
		return nil
	}
	oldest := f.watch.take(w)
	if f.stepped = now; unseen && now.After(f.scanAt) {
		w.folders[""] = true
	}
	rescan := now.Sub(f.scanned) > rescanEvery
	if rescan {
		w.folders[""] = true
		_ = f.disk.sweep() // it is tried again
	}
	if len(w.files)+len(w.folders)+len(w.versions) > 0 || w.origin != f.state.Origin {
		again, err := f.pass(ctx, w)
		if err != nil {
			f.retryAt = time.Now().Add(retryAfter)
			return f.stall(err)
		}
		f.work = f.newWork()
		for _, name := range again {
			f.work.files[name] = true
		}
		if w.folders[""] {
			f.scanAt = time.Now().Add(10 * time.Since(now))
		}
		if !f.watched { // the first pass looks at every file
			f.watch.missed(f.state.names(func(_ string, e *entry) bool { return e.unsettled() }))
			f.watched = true
		}
		if rescan {
			f.scanned = time.Now()
		}
		if len(again) > 0 {
			f.behind, f.retryAt = cmp.Or(f.behind, now), time.Now().Add(beat)
			f.advance(f.behind)
			return f.stall(lagging(again[0]))
		}
	}
	f.behind = time.Time{}
	f.resume(oldest)
	return nil
}

// A lagging is a file that a pass has left for the next.
type lagging string

func (l lagging) Error() string {
	return fmt.Sprintf("%q is still being written, here or in the cluster", string(l))
}

// stall returns err, unless it will pass.
func (f *follower) stall(err error) error {
	const sayAfter = 2 * time.Second
	if !errors.As(err, new(outage)) && !isGitsDelay(err) && !errors.As(err, new(lagging)) {
		return err
	}
	if f.stalled.IsZero() {
		f.stalled = time.Now()
	}
	if f.said == "" && time.Since(f.stalled) > sayAfter {
		f.said = err.Error()
		f.report(Event{Kind: Notice, Why: "Waiting: " + f.said})
	}
	return nil
}

// resume notes that all is done but what the watch has heard since oldest.
func (f *follower) resume(oldest time.Time) {
	if f.said != "" {
		f.report(Event{Kind: Notice, Why: "In step again."})
	}
	f.stalled, f.said = time.Time{}, ""
	f.advance(oldest)
}

// advance notes that a pass has ended, and that nothing from before oldest is left.
func (f *follower) advance(oldest time.Time) {
	if f.ready != nil {
		f.ready()
		f.ready = nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.inStep = oldest; f.heard.Before(oldest) {
		f.inStep = f.heard
	}
}

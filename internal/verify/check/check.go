// Package check holds a history to the contract in docs/guarantees.md. It knows
// nothing of how a server works: only what clients sent, what came back, and when.
//
// It is sound: it reports only what no correct server could have answered.
// Wherever the history leaves room for doubt (a lost answer, overlapping
// requests, clocks that differ) the server gets the benefit of it. It needs no
// search, because positions give the order of commits away, so it takes
// O(n log n) time for n ops.
package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/verify/history"
)

// Options tune a check.
type Options struct {
	// Strict is for runs without faults. A server that cannot tell whether an
	// answer reached its agent must assume that it did not, which can cost a
	// needless rejection. Strict makes such a rejection a violation.
	Strict bool
	// Doubt is how much too early a server may take a request to have arrived, as it must after a
	// fault, if its op has no NotBeforeNanos. It excuses no accept, and a Strict check allows none.
	Doubt time.Duration
	// Evicts says that servers were short of memory, restarted or moved partitions, as any Doubt implies.
	// They may then forget at once which reads a session had, and reject a commit that is in flight while its session is active.
	Evicts bool
	// Prunes says that their limits were so small that sessions may have been pruned, which a history need not show.
	Prunes bool
	// Forgets says that their budget for sessions was so small that idle ones may have been forgotten.
	Forgets bool
	// KeepsRecord says that the record of commits reached back to the start of the run throughout.
	KeepsRecord bool
}

// LongestStall is the Doubt for a run whose faults are not known.
const LongestStall = time.Minute

// Ops checks a history that is held in memory, in any order.
func Ops(h history.Header, ops []history.Op, options Options) *Report {
	c := newChecker(options)
	c.addOps(c.addSource(h), ops)
	return c.run()
}

// Files checks the history files of one run, as one history.
func Files(ctx context.Context, paths []string, options Options) (*Report, error) {
	c := newChecker(options)
	for _, path := range paths {
		if err := c.load(ctx, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if c.judged == 0 && c.rowCount > 0 {
		return nil, errors.New("these files are only excerpts; name a history before them")
	}
	// The check touches only memory, so it is safe to walk away from.
	done := make(chan *Report, 1)
	go func() { done <- c.run() }()
	select {
	case report := <-done:
		return report, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type checker struct {
	Options
	table
	sessions []session // by the session's number
	shards   []shard   // by the name's number
	order    order
	folders  map[nameID]*folder // by prefix
	findings *findings
	judged   int                // how many sessions come from whole histories; those of excerpts follow them
	forked   map[string]*memory // the sessions that others have copied, by name; see handoffs.go
	without  excuse             // is set while a session is checked again; see excuses.go
}

func newChecker(options Options) *checker {
	if options.Strict {
		options.Doubt = 0
	}
	return &checker{Options: options, table: newTable(), findings: newFindings()}
}

const batchOps = 1 << 12

func (c *checker) load(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	r, err := history.NewReader(file)
	if err != nil {
		return err
	}
	if n := len(c.sources); n > 0 && c.sources[n-1].Excerpt && !r.Header.Excerpt {
		return errors.New("name the histories before the excerpts")
	}
	source := c.addSource(r.Header)
	// One batch is decoded while the one before it is added.
	var adding sync.WaitGroup
	defer adding.Wait()
	for batch, spare := make([]history.Op, batchOps), make([]history.Op, batchOps); err == nil; batch, spare = spare, batch {
		n := 0
		for ; n < len(batch); n++ {
			if err = r.Read(&batch[n]); err != nil {
				break
			}
		}
		ops := batch[:n]
		adding.Wait()
		adding.Go(func() { c.addOps(source, ops) })
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errors.Join(ctx.Err(), err)
}

// addOps passes over those of an excerpt whose sessions' whole history is here.
func (c *checker) addOps(source uint32, ops []history.Op) {
	if !c.sources[source].Excerpt {
		c.addAll(source, ops)
		c.judged = len(c.sessionNames.text)
		return
	}
	c.addAll(source, slices.DeleteFunc(slices.Clone(ops), func(op history.Op) bool {
		id, known := c.sessionNames.ids[op.Session]
		return known && int(id) < c.judged
	}))
}

// run first learns what happened to each shard, and then holds each session's
// answers against that. Each step only reads what the ones before it built.
func (c *checker) run() *Report {
	c.spellOutTakes()
	c.splitSessions()
	inParallel(c.sessions, c.gatherCommits)
	inParallel(c.sessions, c.gatherParts)
	c.buildOrder()
	c.placeAccepted()
	c.placeSightings()
	c.explainVersions()
	inParallel(c.sessions, c.gatherHoldings)
	inParallel(c.shards, c.replay)
	c.buildFolders()
	c.handOver()
	inParallel(c.sessions[:c.judged], c.checkSession)
	inParallel(c.sessions[:c.judged], c.countExcuses)
	return c.report()
}

// inParallel calls do on each item, on all cores.
func inParallel[T any](items []T, do func(*T)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(len(items), runtime.GOMAXPROCS(0)) {
		wg.Go(func() {
			for i := next.Add(1); i <= int64(len(items)); i = next.Add(1) {
				do(&items[i-1])
			}
		})
	}
	wg.Wait()
}

package rig

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

const (
	// marksPerDay is what the peak leaves for good: a key's tombstone and a name's for each of 8,000 attempts a second.
	marksPerDay  = 2 * 8000 * 24 * 60 * 60
	bytesPerMark = 6 // or a little less
	// evictEvery lets under one lookup in a hundred find its page, if the files take 10 GB.
	evictEvery = time.Second
)

// A past is invented tombstones for some partitions. A cluster's partitions are linked to them in turn.
// A tombstone does not say which partition it is of, so a node cannot tell; the page cache can.
type past struct {
	days float64
	dir  string
	sets []*tombstone.Set
}

func envOf(dir string) pebbledb.Env {
	return pebbledb.Env{FS: vfs.Default, Dir: dir, Logger: slog.Default(), Fatal: func(err error) { log.Fatal(err) }}
}

// invent makes the past for the rig's age, unless it has that.
func (r *Rig) invent(ctx context.Context, memoryBytes int64) error {
	if r.past != nil && r.past.days == r.AgeDays {
		return nil
	}
	r.Close()
	dir, err := os.MkdirTemp(r.DataDir, "readgate-past-")
	if err != nil {
		return err
	}
	count := int64(r.AgeDays * marksPerDay / cluster.MaxPartitions)
	distinct := max(1, min(cluster.MaxPartitions, int(r.ageGB*1e9/float64(count*bytesPerMark+1))))
	r.past = &past{r.AgeDays, dir, make([]*tombstone.Set, distinct)}
	store, err := tombstone.Open(tombstone.Options{Env: envOf(dir), MemoryBytes: memoryBytes})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range distinct {
		group.Go(func() (err error) {
			if r.past.sets[i], err = store.Load(i, nil); err != nil {
				return err
			}
			return r.past.sets[i].Invent(ctx, count, (float64(i)+0.5)/float64(distinct))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	u := store.Usage()
	log.Printf("%g days: %d million tombstones on a node, at %.2f bytes each; %d partitions' are distinct, and take %.1f GB",
		r.AgeDays, count*cluster.MaxPartitions/1e6, float64(u.DiskBytes)/float64(u.Marks), distinct, float64(u.DiskBytes)/1e9)
	return nil
}

// Close deletes the tombstones that the rig has invented.
func (r *Rig) Close() {
	if r.past != nil {
		_ = os.RemoveAll(r.past.dir)
		r.past = nil
	}
}

// age stops a new cluster, and gives its nodes the rig's age.
func (r *Rig) age(ctx context.Context, c *Cluster) error {
	memoryBytes, err := Metric(ctx, c.Nodes[0].URL, "readgate_tombstone_memory_bytes")
	if c.Halt(); err != nil {
		return err
	}
	if err := r.invent(ctx, int64(memoryBytes)); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		err = errors.Join(err, replica.ChangeTombstones(envOf(node.Dir), func(partition int, set *tombstone.Set) error {
			return set.Link(r.past.sets[partition%len(r.past.sets)])
		}))
	}
	syscall.Sync()
	return errors.Join(err, os.Remove(c.File()))
}

// keepCold drops the files that match a pattern from the page cache, again and again, until ctx ends.
func keepCold(ctx context.Context, pattern ...string) {
	for more := true; more; more = wait.For(ctx, evictEvery) {
		paths, _ := filepath.Glob(filepath.Join(pattern...)) // the pattern is good
		for _, path := range paths {
			if file, err := os.Open(path); err == nil {
				_ = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
			}
		}
	}
}

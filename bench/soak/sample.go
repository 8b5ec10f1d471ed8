package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
)

const (
	sampleTimeout = 10 * time.Second
	// A table that is being written is on disk before any metric counts it. So a node with over
	// settledMiB of such files is looked at again, each lookEvery, for up to settleWithin.
	settledMiB   = 1
	lookEvery    = 250 * time.Millisecond
	settleWithin = 5 * time.Second
	// minFreeBytes of disk are left to whatever else runs on the machine.
	minFreeBytes = 1 << 30
)

// A sample is the cluster at one time.
type sample struct {
	at     time.Duration // since the warm-up ended
	nodes  []node
	pruned int // of the sleepers
	// slowestSync is the probe's, since the sample before.
	slowestSync   time.Duration
	stolenSeconds float64
}

// A node is one node's part of a sample.
type node struct {
	term                                   float64 // 0 without a leader
	residentBytes, diskBytes, freeBytes    float64
	databaseBytes, blobBytes, sessionBytes float64
	logBytes                               float64 // of all files outside the database's and the blobs' directories
}

// watch takes samples from start until the run's time is up. It fails only if the run must stop.
func (s *soak) watch(ctx context.Context, cluster *rig.Cluster, w *witnesses, start time.Time) error {
	for at := time.Duration(0); at <= s.duration && wait.For(ctx, time.Until(start.Add(at))); at += s.every {
		now, err := takeSample(ctx, cluster, w)
		if now.at, now.slowestSync = at, s.probe.takeSlowest(); err != nil {
			log.Printf("no sample at %v: %v", at, err)
			s.findings.add(false, "no sample at %v: %v", at, err)
			continue
		}
		s.samples = append(s.samples, now)
		log.Printf("%v: memory %s MiB, disk %s MiB, sessions %s MiB, %d sleepers pruned, term %s",
			at, now.each(resident), now.each(disk), now.each(sessions), now.pruned, now.each(term))
		if now.nodes[0].freeBytes < minFreeBytes {
			return errors.New("the disk is nearly full")
		}
		if s.wipes && s.wipe == nil && at >= s.duration/2 {
			if s.wipe, err = s.wipeFollower(ctx, cluster); err != nil {
				return err
			}
		}
	}
	if s.wipe != nil {
		s.wipe.judge(&s.findings)
	}
	return nil
}

func takeSample(ctx context.Context, cluster *rig.Cluster, w *witnesses) (s sample, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout+settleWithin)
	defer cancel()
	s.nodes = make([]node, len(cluster.Nodes))
	errs := make([]error, len(cluster.Nodes))
	var looking sync.WaitGroup
	for i, member := range cluster.Nodes {
		looking.Go(func() { s.nodes[i], errs[i] = settled(func() (node, error) { return scrape(ctx, member) }) })
	}
	looking.Wait()
	s.stolenSeconds, err = stolenSeconds()
	if err := errors.Join(append(errs, err)...); err != nil {
		return s, err
	}
	s.pruned, err = w.countPruned(ctx)
	return s, err
}

// settled returns the look at a node with the fewest files that no metric counts. A leak is in every one.
func settled(look func() (node, error)) (node, error) {
	best, err := look()
	for end := time.Now().Add(settleWithin); err == nil && uncounted(best) > settledMiB && time.Now().Before(end); {
		time.Sleep(lookEvery)
		var next node
		if next, err = look(); uncounted(next) < uncounted(best) {
			next.residentBytes = max(next.residentBytes, best.residentBytes)
			best = next
		}
	}
	return best, err
}

func scrape(ctx context.Context, member swarm.Member) (node, error) {
	text, err := rig.Get(ctx, member.URL+"/metrics")
	if err != nil {
		return node{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	gauge := func(name string) float64 {
		for _, m := range families[name].GetMetric() {
			return m.GetGauge().GetValue()
		}
		err = errors.Join(err, fmt.Errorf("%s has no %s", member.URL, name))
		return 0
	}
	n := node{
		residentBytes: gauge("process_resident_memory_bytes"), diskBytes: float64(rig.DiskBytes(member.Dir)),
		freeBytes: gauge("readgate_disk_free_bytes"), databaseBytes: gauge("readgate_database_bytes") + gauge("readgate_tombstone_bytes"),
		blobBytes: gauge("readgate_blob_bytes"), sessionBytes: gauge("readgate_session_bytes"),
	}
	entries, listErr := os.ReadDir(member.Dir)
	for _, entry := range entries {
		if name := entry.Name(); name != "partitions" && name != "blobs" && name != "tombstones" {
			n.logBytes += float64(rig.DiskBytes(filepath.Join(member.Dir, name)))
		}
	}
	if gauge("readgate_has_leader") == 1 {
		n.term = gauge("readgate_term")
	}
	return n, errors.Join(err, listErr)
}

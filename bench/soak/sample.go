package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
)

const (
	sampleTimeout = 10 * time.Second
	// minFreeBytes of disk are left to whatever else runs on the machine.
	minFreeBytes = 1 << 30
)

// A sample is the cluster at one time.
type sample struct {
	at     time.Duration // since the warm-up ended
	nodes  []node
	pruned int // of the sleepers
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
		if now.at = at; err != nil {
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
	}
	return nil
}

func takeSample(ctx context.Context, cluster *rig.Cluster, w *witnesses) (s sample, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	for _, member := range cluster.Nodes {
		n, err := scrape(ctx, member)
		if err != nil {
			return s, err
		}
		s.nodes = append(s.nodes, n)
	}
	s.pruned, err = w.countPruned(ctx)
	return s, err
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
		freeBytes: gauge("readgate_disk_free_bytes"), databaseBytes: gauge("readgate_database_bytes"),
		blobBytes: gauge("readgate_blob_bytes"), sessionBytes: gauge("readgate_session_bytes"),
	}
	entries, listErr := os.ReadDir(member.Dir)
	for _, entry := range entries {
		if name := entry.Name(); name != "partitions" && name != "blobs" {
			n.logBytes += float64(rig.DiskBytes(filepath.Join(member.Dir, name)))
		}
	}
	if gauge("readgate_has_leader") == 1 {
		n.term = gauge("readgate_term")
	}
	return n, errors.Join(err, listErr)
}

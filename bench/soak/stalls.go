package main

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"readgate/internal/base/wait"
)

const probeEvery = 50 * time.Millisecond

// A diskProbe times small syncs on the cluster's disk. That tells a wait which the disk caused from one which the nodes did.
type diskProbe struct{ slowestNanos atomic.Int64 }

// run syncs a file until ctx ends.
func (p *diskProbe) run(ctx context.Context, path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	for err == nil && wait.For(ctx, probeEvery) {
		began := time.Now()
		_, err = file.WriteAt([]byte("probe"), 0)
		if took := int64(time.Since(began)); took > p.slowestNanos.Load() {
			p.slowestNanos.Store(took)
		}
	}
	return errors.Join(err, file.Close())
}

// takeSlowest returns the longest sync since the last call.
func (p *diskProbe) takeSlowest() time.Duration { return time.Duration(p.slowestNanos.Swap(0)) }

// stolenSeconds returns the CPU time that a virtual machine's host has so far withheld from all of its cores.
func stolenSeconds() (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	return stat.CPUTotal.Steal, err
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"readgate/internal/swarm"
)

// killLeader kills the sequencer's leader a quarter into the measured time and
// starts it again at the half, so that a run sees the loss, the absence and the catching up.
func (c *comparison) killLeader(ctx context.Context, cl *cluster, start time.Time) error {
	described, err := swarm.ReadCluster(cl.file())
	if err != nil {
		return err
	}
	if err := sleep(ctx, time.Until(start.Add(c.warmup+c.duration/4))); err != nil {
		return err
	}
	var status struct{ Leader int }
	if err := get(ctx, described.Nodes[0].URL+"/v1/cluster", &status); err != nil {
		return err
	}
	if status.Leader < 0 {
		return errors.New("there is no leader to kill")
	}
	leader := described.Nodes[status.Leader]
	if err := syscall.Kill(leader.PID, syscall.SIGKILL); err != nil {
		return err
	}
	if err := sleep(ctx, c.duration/4); err != nil {
		return err
	}
	if err := c.restart(ctx, cl, leader.Command); err != nil {
		return err
	}
	restarted := time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.duration)
	defer cancel()
	for get(ctx, leader.URL+"/readyz", nil) != nil {
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("waiting for the killed leader to catch up: %w", err)
		}
	}
	log.Printf("the killed leader was ready %.1f s after its restart", time.Since(restarted).Seconds())
	return nil
}

// restart runs a node's command until the cluster is stopped.
func (c *comparison) restart(ctx context.Context, cl *cluster, argv []string) error {
	logFile, err := os.OpenFile(filepath.Join(c.outDir, "restarted.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	cmd := pinned(ctx, c.serverCPUs, argv...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Start(); err != nil {
		return err
	}
	stopOthers := cl.stop
	cl.stop = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		stopOthers()
	}
	return nil
}

// get fails unless the answer is 200. It decodes the body if given a place for it.
func get(ctx context.Context, url string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, answer.Status)
	}
	if into == nil {
		return nil
	}
	return json.NewDecoder(answer.Body).Decode(into)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

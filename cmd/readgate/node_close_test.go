package main

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStopDoesNotWaitForADiskThatHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, disk := time.Now(), make(chan error)
		defer close(disk)
		must(t, closeNode(func() error { return <-disk }, nil, slog.New(slog.DiscardHandler)))
		if took := time.Since(began); took != closeTimeout {
			t.Error("it took", took)
		}
	})
}

package main

import (
	"fmt"
	"log/slog"
	"time"
)

// closeTimeout bounds the wait for a disk that has stalled. Closing only spares the next start some work.
const closeTimeout = 5 * time.Second

// closeNode returns once the node has closed, has failed or has taken too long. The process must then end.
func closeNode(closeIt func() error, failed <-chan error, logger *slog.Logger) error {
	closed := make(chan error, 1)
	go func() { closed <- closeIt() }()
	select {
	case err := <-closed:
		return err
	case failure := <-failed:
		return fmt.Errorf("%w: %w", errNodeFailed, failure)
	case <-time.After(closeTimeout):
		logger.Warn("stopping without waiting for the disk; nothing that was acknowledged is lost")
		return nil
	}
}

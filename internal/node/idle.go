package node

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckIdle fails if a node is running on dir. It changes none of the data.
func CheckIdle(files vfs.FS, dir string) error {
	switch lock, err := pebble.LockDirectory(files.PathJoin(homeOf(files, dir), logDir), files); {
	case err == nil:
		return lock.Close()
	case errors.Is(err, syscall.EAGAIN):
		return fmt.Errorf("%s is in use: stop the node that runs on it", dir)
	}
	return nil // it is absent, or has a fault that its node will report
}

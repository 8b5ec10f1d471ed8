//go:build !linux

package blob

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readCached(vfs.File, []byte, uint32) error { return errors.ErrUnsupported }

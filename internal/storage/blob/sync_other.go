//go:build !linux

package blob

import "github.com/cockroachdb/pebble/v2/vfs"

func syncData(file vfs.File) error { return file.SyncData() }

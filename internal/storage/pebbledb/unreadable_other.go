//go:build !linux

package pebbledb

import "syscall"

// Only Linux has EUCLEAN.
const errUnclean = syscall.EIO

package pebbledb

import "syscall"

const errUnclean = syscall.EUCLEAN

package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/pebbledb"
)

// A marker is an empty file that is named after the first record in the newest segment.
// Without it a log that has lost that segment would pass for one that ends earlier.
//
// It is made once its record is durable, so it need not be durable itself.
const markerPrefix = "reached-"

func markerName(number uint64) string { return fmt.Sprintf("%s%016x", markerPrefix, number) }

// markers returns the names of those that there are, newest last.
func markers(env pebbledb.Env) ([]string, error) {
	names, err := env.FS.List(env.Dir)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, markerPrefix) }), err
}

// mark replaces the marker.
func mark(env pebbledb.Env, number uint64) error {
	old, err := markers(env)
	if err != nil {
		return err
	}
	f, err := env.FS.Create(env.FS.PathJoin(env.Dir, markerName(number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = f.Close()
	for _, name := range old {
		err = errors.Join(err, env.FS.Remove(env.FS.PathJoin(env.Dir, name)))
	}
	return err
}

// checkMarker fails if the log is known to have gone beyond its last record.
func checkMarker(env pebbledb.Env, last uint64) error {
	names, err := markers(env)
	if err == nil && len(names) > 0 && names[len(names)-1] > markerName(last) {
		return pebbledb.Damaged(errors.New("the log's newest file is missing"))
	}
	return err
}

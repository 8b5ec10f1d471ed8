package pebbledb_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/pebbledb"
)

// The files are made by the real clock, and wiped by a bubble's, which stands in the year 2000.
func TestAWipeEndsThoughTheClockHasGoneBack(t *testing.T) {
	env := pebbledb.Env{FS: vfs.NewMem(), Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
	var wiper pebbledb.Wiper
	with := func(use func(*pebble.DB) error) {
		options := &pebble.Options{DisableWAL: true}
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 16, TargetGarbageRatio: 0.9, MaxBlobReferenceDepth: 10}
		}
		db, err := pebbledb.Open(env, wiper.Attach(options))
		if err == nil {
			err = errors.Join(use(db), db.Close())
		}
		if err != nil {
			t.Error(err)
		}
	}
	value := bytes.Repeat([]byte("text"), 100)
	with(func(db *pebble.DB) error {
		return errors.Join(db.Set([]byte("kept"), value, pebble.NoSync), db.Set([]byte("secret"), value, pebble.NoSync), db.Flush(),
			db.Delete([]byte("secret"), pebble.NoSync), db.Flush())
	})
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		with(func(db *pebble.DB) error {
			flushed := make(chan error)
			time.AfterFunc(time.Second, func() { flushed <- db.Flush() }) // as each checkpoint does, which has Pebble look for work
			return errors.Join(wiper.Wipe(ctx, env, db, [][]byte{{0}, {0xff}}), <-flushed)
		})
	})
}

package blob

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/wait"
)

// A deleted blob's bytes stay in its segment until that is compacted, and then in the file until the next segment has overwritten them.

// wipeLookEvery is how often AwaitWiped looks whether the files have gone.
const wipeLookEvery = 250 * time.Millisecond

// Doom has the store get rid of the bytes of the blobs that have been deleted, and that are secret. It goes on serving.
//
// A sequential store moves no blob. It waits instead until all that it has now has been deleted, and so does not call secret.
// Any other store copies the rest of each such segment, once the disk has room for that.
func (s *Store) Doom(ctx context.Context, secret func(ID) bool) error {
	segments, err := s.writer.endReuse()
	for _, seg := range segments {
		if err == nil && ctx.Err() == nil {
			err = s.doomOrClean(seg, secret)
		}
	}
	return errors.Join(err, ctx.Err())
}

// AwaitWiped returns once no file has what Doom was for.
func (s *Store) AwaitWiped(ctx context.Context) error {
	for s.hasDoomed() {
		if s.compactable.Signal(); !wait.For(ctx, wipeLookEvery) { // the disk may have room by now
			return ctx.Err()
		}
	}
	return s.dir.sync()
}

// endReuse seals the active segment, and sees to it that no present file is used again. It returns the segments.
func (w *writer) endReuse() ([]*segment, error) {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	w.mu.Lock()
	err := w.err
	w.mu.Unlock()
	if err == nil && w.active != nil {
		w.failure = w.seal()
		w.fail(w.failure)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reusableAfter = w.lastNumber
	w.compactable.Signal()
	return slices.SortedFunc(maps.Values(w.segments), func(a, b *segment) int { return int(a.number) - int(b.number) }), w.err
}

// doomOrClean has a segment compacted if it may have a secret among its records. Otherwise it clears what follows them.
func (s *Store) doomOrClean(seg *segment, secret func(ID) bool) (err error) {
	s.mu.Lock()
	if s.err != nil || s.segments[seg.number] == nil || seg.liveBytes == 0 || s.opts.Sequential {
		defer s.mu.Unlock()
		seg.doomed = true
		return s.err
	}
	s.enter(seg)
	fileBytes := seg.fileBytes
	s.mu.Unlock()
	defer s.leave(seg)
	entries, _, unlisted := s.dir.readIndex(seg.name)
	clean := unlisted == nil && len(entries) > 0 && !slices.ContainsFunc(entries, func(e entry) bool {
		return s.blobs.get(digestOf(e.id)).location() != location{seg.number, e.extent} && secret(e.id)
	})
	if clean {
		clean = s.dir.clearEnd(seg.name, entries[len(entries)-1].end(), fileBytes) == nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.doomed = seg.doomed || !clean
	return nil
}

var errSharedPage = errors.New("the last record shares its page with old contents")

// clearEnd overwrites with zeros whatever a file has from its earlier uses. It writes no page that has a record, since a loss of power could tear that.
func (d directory) clearEnd(n name, from, to int64) (err error) {
	f, err := d.fs.OpenReadWrite(d.file(n, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	end := make([]byte, max(0, to-from))
	if _, err := f.ReadAt(end, from); err != nil && len(end) > 0 {
		return err
	}
	end = bytes.TrimRight(end, "\x00")
	shared := min(int64(len(end)), -from&(pageBytes-1))
	if len(end) == 0 {
		return nil
	} else if len(bytes.TrimLeft(end[:shared], "\x00")) > 0 {
		return errSharedPage
	}
	clear(end)
	_, err = f.WriteAt(end[shared:], from+shared)
	return errors.Join(err, f.SyncData())
}

// hasDoomed reports whether the compactor has a file to get rid of, or may be doing so.
func (s *Store) hasDoomed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.doomed {
			return true
		}
	}
	return s.compacting != nil && (s.compacting.doomed || s.segments[s.compacting.number] == nil && !s.reusable(s.compacting)) ||
		len(s.spares) > 0 && !s.reusable(s.spares[0])
}

// reusable requires s.mu.
func (s *Store) reusable(seg *segment) bool { return seg.number > s.reusableAfter }

// hasRoomToWipe reports whether a segment is doomed, and its other blobs can be copied. It requires s.mu.
func (s *Store) hasRoomToWipe(seg *segment) bool {
	return seg.doomed && !s.opts.Sequential && s.freeBytes > 2*seg.liveBytes
}

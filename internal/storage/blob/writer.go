package blob

import (
	"slices"
	"time"
)

const (
	// A sync costs as much CPU as several puts, so syncs are rationed to one in ticksPerSync of the node's ticks,
	// or one per syncInterval if it has none. An idle store saves up syncBurst of them and does not wait.
	ticksPerSync, syncInterval = 3, 6 * time.Millisecond
	syncBurst                  = 4
	// A blob adds at most maxSyncInterval to its commit's wait, and a disk is spared more syncs than one per minSyncInterval.
	minSyncInterval, maxSyncInterval = 3 * time.Millisecond, 12 * time.Millisecond
	// A queue of worthASync bytes does not wait either, since writing it costs far more than the sync.
	worthASync = 1 << 20

	// maxGroupBytes bounds what one sync flushes, and so how long it keeps the
	// disk from the Raft log. A group may overshoot by one record.
	maxGroupBytes = 4 << 20
	// A large group is handed to the disk in parts of flushBytes, so that the
	// disk works on one while the writer encodes the next.
	flushBytes = 512 << 10

	// Each part is padded to a whole page.
	pageBytes            = 4096
	maxGroupPaddingBytes = maxGroupBytes / flushBytes * pageBytes
)

// A write is a record that waits to be appended: a put, or the compactor's copy.
type write struct {
	id   ID
	data []byte
	done []func(error)
	// from is the location that a copy replaces. It is zero for a put.
	from    location
	deleted bool // a Delete came after the last Put
}

// A writer appends the queue to the active segment.
type writer struct {
	*Store
	// turn holds a token while a goroutine uses the fields below.
	turn       chan struct{}
	group      []*write
	failure    error
	lastNumber uint32
	active     *segment    // nil until there is something to write
	file       *sharedFile // the active segment's
	usedBytes  int64       // of the active segment
	entries    []entry     // of the active segment
	buf        []byte
	// These are how far its file has old contents or zeros, and how far it has been reserved; see grow.go.
	writtenBytes, reservedBytes int64

	nextSync time.Time // only run uses it
	// These are of the last group, and mu guards them. leftOver is set if it could not hold the whole queue.
	tookBytes int
	leftOver  bool
}

// run writes until the store stops, and leaves no write unanswered.
func (w *writer) run() error {
	for w.await() {
		w.writeGroup()
	}
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	defer func() { w.file.release() }()
	if w.failure == nil && w.active != nil {
		return w.seal()
	}
	return w.failure
}

// writeGroup writes and answers the start of the queue, unless another goroutine has done so.
func (w *writer) writeGroup() {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	if w.group = w.take(w.group[:0]); len(w.group) == 0 {
		return
	}
	if w.failure == nil {
		w.failure = w.append(w.group)
		w.fail(w.failure)
	}
	w.answer(w.group, w.failure)
	clear(w.group)
	if w.failure == nil && w.usedBytes >= w.opts.SegmentBytes {
		w.failure = w.seal()
		w.fail(w.failure)
	}
}

// await waits until a group is due. It returns false once the store has stopped and the queue is empty.
//
// It sleeps before it waits for a put, so that a busy writer is woken once for each sync, and not twice.
func (w *writer) await() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.hurries() {
		interval := w.interval()
		if earliest := time.Now().Add(-syncBurst * interval); w.nextSync.Before(earliest) {
			w.nextSync = earliest
		}
		w.nextSync = w.nextSync.Add(interval)
		w.mu.Unlock()
		time.Sleep(time.Until(w.nextSync))
		w.mu.Lock()
	}
	for len(w.queue) == 0 && w.err == nil {
		w.writable.Wait()
	}
	return len(w.queue) > 0
}

// hurries reports whether the next sync is not to be rationed. It requires mu.
func (w *writer) hurries() bool {
	return w.leftOver || w.tookBytes >= worthASync || w.waitingBytes >= worthASync || w.opts.Sequential || w.err != nil
}

// interval returns the time that the next sync counts for.
func (w *writer) interval() time.Duration {
	if w.opts.Tick != nil {
		if tick := w.opts.Tick(); tick > 0 {
			return min(max(ticksPerSync*tick, minSyncInterval), maxSyncInterval)
		}
	}
	return syncInterval
}

// take moves to group as much of the queue as one sync should cover.
func (w *writer) take(group []*write) []*write {
	w.mu.Lock()
	defer w.mu.Unlock()
	room := min(maxGroupBytes, w.opts.SegmentBytes-w.usedBytes)
	w.tookBytes = 0
	for _, next := range w.queue {
		group, w.tookBytes = append(group, next), w.tookBytes+len(next.data)
		if room -= headerBytes + int64(len(next.data)); room <= 0 {
			break
		}
	}
	w.queue = slices.Delete(w.queue, 0, len(group))
	w.leftOver = len(w.queue) > 0
	return group
}

// append makes a group durable and then visible.
func (w *writer) append(group []*write) error {
	if w.active == nil {
		if err := w.begin(); err != nil {
			return err
		}
	}
	seg, first := w.active, len(w.entries)
	for _, next := range group {
		if len(w.buf) >= flushBytes {
			if err := w.flush(); err != nil {
				return err
			}
			if _, err := w.file.SyncTo(w.usedBytes); err != nil {
				return err
			}
		}
		at := extent{offset: uint32(w.usedBytes) + uint32(len(w.buf)), dataBytes: uint32(len(next.data))}
		w.entries = append(w.entries, entry{next.id, at})
		w.buf = appendRecord(w.buf, seg.salt, next.id, next.data)
	}
	if err := w.flush(); err != nil {
		return err
	}
	//sim:plant skipped-log-sync skip if w.opts.Sequential
	//sim:plant skipped-blob-sync skip if !w.opts.Sequential
	if err := w.file.SyncData(); err != nil {
		return err
	}

	written := w.entries[first:]
	for chunk := range slices.Chunk(group, writesPerLock) {
		w.publish(chunk, written)
		written = written[len(chunk):]
	}
	return nil
}

// writesPerLock bounds the time for which a large group holds up the store.
const writesPerLock = 64

// publish makes some synced writes visible, given their entries.
func (w *writer) publish(writes []*write, entries []entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	seg := w.active
	seg.fileBytes, seg.entries = max(seg.fileBytes, w.usedBytes), w.entries
	for i, next := range writes {
		// A copy counts only if its original still stands, and a put only in place of none or an unreadable one.
		key := digestOf(next.id)
		if found := w.blobs.get(key); !next.deleted && (found.location() == next.from || found.unreadable()) {
			w.place(key, location{seg.number, entries[i].extent})
		}
		w.release(next)
	}
}

// flush writes the buffer, up to a page boundary. The next write then cannot
// tear a page that was acknowledged, and the kernel need not read a page to
// overwrite it. Segments too small to afford the padding do without.
func (w *writer) flush() error {
	if w.opts.SegmentBytes >= 16*pageBytes {
		w.buf = append(w.buf, make([]byte, -len(w.buf)&(pageBytes-1))...)
	}
	if err := w.grow(int64(len(w.buf))); err != nil {
		return err
	}
	n, err := w.file.Write(w.buf)
	w.usedBytes, w.buf = w.usedBytes+int64(n), w.buf[:0]
	return err
}

// release closes a put to further callers, and frees its room in the queue. It
// requires w.mu.
func (w *writer) release(next *write) {
	if w.unsynced[next.id] == next {
		delete(w.unsynced, next.id)
		w.waitingPuts -= len(next.done)
		w.waitingBytes -= int64(len(next.data))
	}
}

// answer calls back a group's callers. No more can join: the group has been
// released, or else the store has stopped.
func (w *writer) answer(group []*write, err error) {
	for _, next := range group {
		for _, done := range next.done {
			done(err)
		}
	}
}

// begin starts a segment, in a spare's file if there is one.
func (w *writer) begin() error {
	var spare *segment
	w.mu.Lock()
	if n := len(w.spares); n > 0 && w.reusable(w.spares[n-1]) {
		spare, w.spares = w.spares[n-1], w.spares[:n-1]
	}
	w.mu.Unlock()

	w.lastNumber++
	seg, file, err := w.dir.create(w.lastNumber, spare)
	if err != nil {
		return err
	}
	w.active, w.file, w.writtenBytes, w.reservedBytes = seg, share(file), seg.fileBytes, 0
	w.keepOpen(seg, w.file)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.segments[seg.number] = seg
	return nil
}

// seal ends the active segment.
func (w *writer) seal() error {
	indexBytes, err := w.dir.writeIndex(w.active.name, w.entries)
	if err != nil {
		return err
	}
	w.file.release()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.active.indexBytes = indexBytes
	w.markSealed(w.active)
	w.active, w.file, w.usedBytes, w.entries = nil, nil, 0, nil // a listing may still have the entries
	return nil
}

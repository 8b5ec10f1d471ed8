// Package continuous keeps a backup of a running cluster up to date in a folder or a bucket, its place,
// and gives back the cluster as it stood at any moment since.
//
// A place has bases, which are ordinary backup files, and segments, each with all commits between two positions.
// The invariants are:
//
//  1. An object appears only once it is whole, and never changes. Its name says what it covers. There is no index,
//     lock or other state, so a follower may be killed at any point.
//  2. A segment's commits depend only on its two positions. So segments may overlap, and two followers do no harm.
//  3. A moment is restored only from a base and segments that leave no position out.
//  4. Nothing is deleted until the base that takes its place has been read back.
//  5. The follower says that a moment is saved, to the cluster or by its exit, only once it has read back all that the moment needs.
//  6. A place has one history; see copies.go. Segments that show two are never joined.
//
// journal/continuous-backup.md has the reasons and the figures.
package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/storage/objects"
)

const (
	basesDir, segmentsDir = "bases", "segments"
	positionForm          = "%016d" // so that names sort by it
	timeForm              = "20060102T150405.000Z"
)

// A Point is a position, and a time by which the cluster had reached it.
type Point struct {
	Position readgate.Position
	Time     time.Time
}

func (p Point) String() string {
	return fmt.Sprintf("position %d (%s)", p.Position, p.Time.UTC().Format("2006-01-02T15:04:05.000Z07:00"))
}

// A piece is what an object's name says. A segment has the commits after one position, up to its point. A base has all up to its point.
type piece struct {
	dir string
	Point
	after   readgate.Position
	lineage uint64
	bytes   int64
	tag     string
}

// byName compares two pieces of one directory and lineage.
func byName(a, b piece) int {
	return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.after, b.after), a.Time.Compare(b.Time))
}

func (p piece) name() string {
	return fmt.Sprintf("%s/"+positionForm+"-"+positionForm+"-%s-%016x", p.dir, p.Position, p.after, p.Time.UTC().Format(timeForm), p.lineage)
}

// pieceOf fails for an object that is not ours.
func pieceOf(o objects.Object) (p piece, ok bool) {
	dir, file, _ := strings.Cut(o.Name, "/")
	fields := strings.Split(file, "-")
	if len(fields) != 4 {
		return p, false
	}
	// A field that does not parse gives another name.
	position, _ := strconv.ParseUint(fields[0], 10, 64)
	after, _ := strconv.ParseUint(fields[1], 10, 64)
	at, _ := time.Parse(timeForm, fields[2])
	lineage, _ := strconv.ParseUint(fields[3], 16, 64)
	p = piece{dir, Point{readgate.Position(position), at}, readgate.Position(after), lineage, o.Bytes, o.Tag}
	return p, p.name() == o.Name
}

func isOurs(name string) bool {
	_, ok := pieceOf(objects.Object{Name: name})
	return ok
}

// A Place holds the continuous backup of one cluster.
type Place struct {
	Name  string
	Store objects.Store
}

// IsPlace reports whether a name is that of a folder or a bucket, and not of a backup file.
func IsPlace(name string) bool {
	info, err := os.Stat(name)
	return objects.IsURL(name) || err == nil && info.IsDir()
}

// At returns the place at a path, or at s3://BUCKET/PREFIX.
func At(address string) (*Place, error) {
	store, err := objects.At(address)
	return &Place{address, store}, err
}

// each visits, by position, the pieces of a directory that end after a position, for as long as visit returns true.
func (p *Place) each(ctx context.Context, dir string, after readgate.Position, visit func(piece) bool) error {
	for o, err := range p.Store.List(ctx, dir, fmt.Sprintf(positionForm, after+1)) {
		if err != nil {
			return fmt.Errorf("cannot list %s: %w", p.Name, err)
		}
		if found, ok := pieceOf(o); ok && !visit(found) {
			break
		}
	}
	return nil
}

// bases returns all of them, oldest first.
func (p *Place) bases(ctx context.Context) (bases []piece, err error) {
	err = p.each(ctx, basesDir, 0, func(base piece) bool {
		bases = append(bases, base)
		return true
	})
	return bases, err
}

// stillHas fails if a base has been dropped or written over. Its segments may then have gone too.
func (p *Place) stillHas(ctx context.Context, base piece) error {
	bases, err := p.bases(ctx)
	if err == nil && !slices.Contains(bases, base) {
		err = errDropped
	}
	return err
}

// segmentsAfter returns those of a base's cluster that end after it, in the order of their ends.
func (p *Place) segmentsAfter(ctx context.Context, base piece) (segments []piece, err error) {
	err = p.each(ctx, segmentsDir, base.Position, func(segment piece) bool {
		if segment.lineage == base.lineage {
			segments = append(segments, segment)
		}
		return true
	})
	return segments, err
}

// A damage is the error for an object that is missing, unreadable or not what was written. An error of the link is none.
type damage struct {
	piece
	cause error
}

func (d *damage) Error() string {
	return fmt.Sprintf("%s is missing or damaged: %v", d.name(), d.cause)
}

func isDamage(err error) bool {
	_, damaged := errors.AsType[*damage](err)
	return damaged
}

// An opened object yields its archive.
type opened struct {
	*zstd.Decoder
	piece piece
	body  watchedBody
}

type watchedBody struct {
	io.ReadCloser
	err error
}

func (b *watchedBody) Read(p []byte) (n int, err error) {
	if n, err = b.ReadCloser.Read(p); err != nil && !errors.Is(err, io.EOF) {
		b.err = err
	}
	return n, err
}

// failedRead tells whether an error of the store is one of the object, or of the link.
func failedRead(which piece, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return &damage{which, fs.ErrNotExist}
	case errors.Is(err, objects.ErrUnreadable):
		return &damage{which, err}
	}
	return fmt.Errorf("cannot read %s: %w", which.name(), err)
}

func (p *Place) open(ctx context.Context, which piece) (*opened, error) {
	body, err := p.Store.Open(ctx, which.name())
	if err != nil {
		return nil, failedRead(which, err)
	}
	o := &opened{piece: which, body: watchedBody{ReadCloser: body}}
	o.Decoder, _ = zstd.NewReader(&o.body, zstd.WithDecoderConcurrency(1)) // only a bad option makes it fail
	return o, nil
}

func (o *opened) close() {
	o.Close()
	o.body.Close()
}

// explain tells whether an error in reading the archive came from the link, or from damage.
func (o *opened) explain(err error) error {
	switch {
	case err == nil:
		return nil
	case o.body.err != nil:
		return failedRead(o.piece, o.body.err)
	}
	return &damage{o.piece, err}
}

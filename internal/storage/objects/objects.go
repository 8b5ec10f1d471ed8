// Package objects keeps files that never change, in a folder or an S3 bucket.
//
// An object's name is a directory, a slash and a file name. It appears only once it is whole and durable.
// No call waits for ever: each fails once the storage has been silent for maxSilence. Its work may still be done later.
package objects

import (
	"context"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
)

// A Store is safe for concurrent use, also by several processes.
type Store interface {
	// Put stores an object that is in memory.
	Put(ctx context.Context, name string, content []byte) (Object, error)
	// Stream stores what write writes, unless that fails.
	Stream(ctx context.Context, name string, write func(io.Writer) error) error
	// Open fails with fs.ErrNotExist if there is no such object. It and its reader ride out
	// a broken or stalled download, and fail with ErrUnreadable if the object itself is at fault.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List yields, in order, the objects of a directory whose file names come after one.
	List(ctx context.Context, dir, after string) iter.Seq2[Object, error]
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// Sweep removes what writers that were killed have left in a directory, of the objects whose names are ours.
	Sweep(ctx context.Context, dir string, ours func(name string) bool) error
}

// An Object is an entry of a list.
type Object struct {
	Name  string
	Bytes int64
	// Tag changes if the object is written over.
	Tag string
}

var schemePattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)

// IsURL reports whether an address is something other than a path.
func IsURL(address string) bool { return schemePattern.MatchString(address) }

// At returns the store at a path, or at s3://BUCKET/PREFIX. It does not touch it yet.
func At(address string) (Store, error) {
	switch scheme := strings.ToLower(schemePattern.FindString(address)); {
	case scheme == "s3://":
		return newBucket(address)
	case scheme != "" || address == "":
		return nil, fmt.Errorf("%q is no place for files: name a folder, or s3://BUCKET/PREFIX", scheme)
	}
	return bounded{folder(address)}, nil
}

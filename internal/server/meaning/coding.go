package meaning

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"readgate/internal/server/api"
)

// Codings is the value of Accept-Encoding.
const Codings = "gzip, zstd"

// MaxWindowBytes is the most history that a body in zstd may ask its decoder to keep. RFC 9659 sets it.
const MaxWindowBytes = 8 << 20

type decoder interface {
	io.Reader
	Reset(io.Reader) error
}

var (
	gzipDecoders = sync.Pool{New: func() any { return new(gzip.Reader) }}
	zstdDecoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(MaxWindowBytes)) // the options are valid
		return d
	}}
	decoders = map[string]*sync.Pool{"gzip": &gzipDecoders, "x-gzip": &gzipDecoders, "zstd": &zstdDecoders}
)

// noteCodings takes a Content-Encoding, and reports whether the body has one coding at most, which is known.
func (r *Request) noteCodings(list string) bool {
	for _, name := range slices.DeleteFunc(members(strings.ToLower(list)), func(name string) bool { return name == "identity" }) {
		if r.coding != "" || decoders[name] == nil {
			return false
		}
		r.coding = name
	}
	return true
}

// IsCompressed reports whether the body needs Decode. Call it after CheckHead.
func (r *Request) IsCompressed() bool { return r.coding != "" }

// Decode has read take as much as it wants of what a compressed body holds.
func (r *Request) Decode(body []byte, read func(io.Reader) error) *api.Problem {
	d, in := decoders[r.coding].Get().(decoder), bytes.NewReader(body)
	defer decoders[r.coding].Put(d)
	defer in.Reset(nil)
	err := d.Reset(in)
	if err == nil {
		err = read(d)
	}
	if err == nil && len(body) == 0 { // which a spent stream sends, and no compressor
		err = io.ErrUnexpectedEOF
	}
	if p, ok := errors.AsType[*api.Problem](err); ok || err == nil {
		return p
	}
	return api.Problemf(api.BadRequest, "Nothing was done, because the body is not the %s that its Content-Encoding names (%.100v): send all of it compressed so, or leave out that header.", r.coding, err)
}

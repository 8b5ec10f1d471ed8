package s3api

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"

	"github.com/valyala/fasthttp"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// oneRange matches the only kind that S3 obeys. It ignores any other.
var oneRange = regexp.MustCompile(`^bytes=(\d+-\d*|-\d+)$`)

// vast matches a number that is beyond the end of any object, and may be too large to parse.
var vast = regexp.MustCompile(`[1-9]\d{9,}`)

// A Range is the part of an object that a read asks for. It is empty for the whole.
type Range []byte

// Range returns that of a GetObject or a HeadObject. Every object has one part.
func (r *Request) Range(h *http1.Header) (_ Range, p *api.Problem) {
	defer api.Recover(&p)
	if part := r.query.Get("partNumber"); part == "1" {
		return Range("bytes=0-"), nil
	} else if part != "" {
		return nil, problem(badRange, http.StatusRequestedRangeNotSatisfiable, "Every object here has one part: leave out PartNumber.")
	}
	if value := h.Peek("Range"); len(value) > 0 && oneRange.Match(value) {
		return vast.ReplaceAll(value, []byte("999999999")), nil
	}
	return nil, nil
}

// IsSuffix reports whether the range is of an object's last bytes, which may be all of them.
func (r Range) IsSuffix() bool { return bytes.HasPrefix(r, []byte("bytes=-")) }

// Of returns the part of some content, and its Content-Range unless the answer is to be a 200.
func (r Range) Of(content []byte) (part []byte, contentRange string, p *api.Problem) {
	defer api.Recover(&p)
	if len(r) == 0 || len(content) == 0 && bytes.HasPrefix(r, []byte("bytes=0-")) {
		return content, "", nil
	}
	first, last, err := fasthttp.ParseByteRange(r, len(content))
	if err != nil || first > last {
		return nil, "", problem(badRange, http.StatusRequestedRangeNotSatisfiable, "The object has %d bytes, and the range has none of them: leave out Range.", len(content))
	}
	return content[first : last+1], fmt.Sprintf("bytes %d-%d/%d", first, last, len(content)), nil
}

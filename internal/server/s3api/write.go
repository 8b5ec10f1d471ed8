package s3api

import (
	"bytes"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
	"readgate/internal/server/sigv4"
)

const copySource = "X-Amz-Copy-Source"

// harmless has the headers of a write that ask for nothing that is not done anyway, with those values if only some do.
// S3's other headers ask for something to be kept or checked, and are refused.
var harmless = map[string][]string{
	"x-amz-date": nil, "x-amz-security-token": nil, "x-amz-user-agent": nil, "x-amz-api-version": nil, "x-amz-te": nil,
	"x-amz-sdk-checksum-algorithm": nil, "x-amz-checksum-algorithm": nil, "x-amz-expected-bucket-owner": nil, "x-amz-request-payer": nil,
	"x-amz-copy-source": nil, "x-amz-copy-source-if-match": nil, "x-amz-copy-source-if-none-match": nil,
	"x-amz-metadata-directive": nil, "x-amz-tagging-directive": nil, "x-amz-object-annotation-directive": nil,
	"x-amz-acl":           {"private", "bucket-owner-full-control"},
	"x-amz-storage-class": {"STANDARD"},
	"x-amz-meta-mtime":    nil, "x-amz-meta-md5chksum": nil, // rclone adds these by itself, and does without them
	"x-amz-meta-s3cmd-attrs": nil, // and s3cmd this
}

// An Upload is the head of a PutObject, a CopyObject or a DeleteObject, and says what its body must be.
type Upload struct {
	digests      meaning.Request
	chunked      bool // the body is in S3's own chunks
	signedChunks bool
	length       string // of the content in those, if it is stated
	trailer      string // the field that follows them, if any
}

// CheckHead refuses a write whose headers ask for what would not be done.
func (u *Upload) CheckHead(h *http1.Header) (p *api.Problem) {
	defer api.Recover(&p)
	for name, value := range h.All() {
		if p := u.note(strings.ToLower(string(name)), string(value)); p != nil {
			return p
		}
	}
	return nil
}

// NoteQuery takes the checksums in a PutObject's query. The SDK for JavaScript presigns that of no body when it is given none, and that says nothing.
func (u *Upload) NoteQuery(r *Request) (p *api.Problem) {
	defer api.Recover(&p)
	for _, name := range sumParameters {
		var alone meaning.Request
		value := r.query.Get(name)
		if value == "" {
			continue
		}
		if _, p := alone.NoteChecksum(name, value); p == nil && alone.CheckDigests(nil) == nil {
			continue
		}
		if p := u.note(name, value); p != nil {
			return p
		}
	}
	return nil
}

func (u *Upload) note(name, value string) *api.Problem {
	values, known := harmless[name]
	switch {
	case name == "x-amz-content-sha256" && strings.HasPrefix(value, "STREAMING-"):
		u.chunked, u.signedChunks = true, !strings.HasPrefix(value, "STREAMING-UNSIGNED-")
	case name == "x-amz-decoded-content-length":
		u.length = value
	case name == "x-amz-trailer":
		u.chunked, u.trailer = true, value
	case name == "content-encoding" && strings.EqualFold(value, "aws-chunked"):
		u.chunked = true
	case name == "if-none-match":
		return meaning.CheckNoneMatch(value)
	case value == "", name == "content-encoding" && strings.EqualFold(value, "identity"):
	case known && (values == nil || slices.Contains(values, value)):
	default:
		isChecksum, p := u.digests.NoteChecksum(name, value)
		if !isChecksum && (strings.HasPrefix(name, "x-amz-") || name == "content-encoding" || name == "content-range" || name == "if-unmodified-since") {
			return notImplemented("Nothing was written, because the header %.60s asks for something that is not kept or checked here: leave it out. An object has only its content and its Content-Type.", name)
		}
		return p
	}
	return nil
}

// HasDigests reports whether the head says what the body must be.
func (u *Upload) HasDigests() bool { return u.digests.HasDigests() }

// LimitBytes returns the size of the longest body. Signed chunks of 8 KiB, the shortest that S3 allows, add about a hundredth.
func (u *Upload) LimitBytes() int {
	if u.chunked {
		return readgate.MaxShardBytes + readgate.MaxShardBytes/64
	}
	return readgate.MaxShardBytes
}

// Content returns what a body holds, if that has every checksum which the request gives. It uses the body's memory.
// chain is nil unless the request's signature is what proves its token.
func (u *Upload) Content(body []byte, chain *sigv4.Chain) (content []byte, p *api.Problem) {
	defer api.Recover(&p)
	if !u.signedChunks {
		chain = nil
	}
	if content = body; u.chunked {
		if content, body, p = joinChunks(body, chain); p == nil {
			p = u.readTrailer(string(body), chain)
		}
	}
	switch {
	case p != nil:
		return nil, p
	case u.length != "" && u.length != strconv.Itoa(len(content)):
		return nil, incomplete("it is not as long as X-Amz-Decoded-Content-Length says")
	}
	if p = u.digests.CheckDigests(content); p != nil {
		p.Code = badDigest
	}
	return content, p
}

func incomplete(why string) *api.Problem {
	p := api.Problemf(api.BadRequest, "The body was not written, because %s: send the whole content again, from its start.", why)
	p.Code = incompleteBody
	return p
}

func errChunkSignature() *api.Problem {
	return api.Problemf(api.Forbidden, "The body was not written, because part of it does not have its signature: send the whole content again, from its start.")
}

var crlf = []byte("\r\n")

// joinChunks moves the chunks' data to the start of a body, and returns it and what follows the last chunk.
// The readers of HTTP's chunks will not do, since they drop the signatures and the trailer.
func joinChunks(body []byte, chain *sigv4.Chain) (content, rest []byte, _ *api.Problem) {
	for content, rest = body[:0], body; ; {
		line, after, whole := bytes.Cut(rest, crlf)
		digits, signature, _ := strings.Cut(string(line), ";chunk-signature=")
		size, err := strconv.ParseUint(digits, 16, 31)
		switch {
		case !whole || err != nil || int(size) > len(after) || size > 0 && !bytes.HasPrefix(after[size:], crlf):
			return nil, nil, incomplete("its aws-chunked framing is cut short or malformed")
		case chain != nil && !chain.Chunk(after[:size], signature):
			return nil, nil, errChunkSignature()
		case size == 0:
			return content, after, nil
		}
		content, rest = append(content, after[:size]...), after[int(size)+len(crlf):]
	}
}

// readTrailer notes the checksum that follows the last chunk.
func (u *Upload) readTrailer(lines string, chain *sigv4.Chain) *api.Problem {
	var checksum, signature string
	for line := range strings.Lines(lines) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); {
		case name == "":
		case strings.EqualFold(name, u.trailer):
			checksum = strings.TrimSpace(value)
		case strings.EqualFold(name, "x-amz-trailer-signature"):
			signature = strings.TrimSpace(value)
		default:
			return incomplete("something follows its last chunk that X-Amz-Trailer does not name")
		}
	}
	switch {
	case u.trailer == "":
		return nil
	case checksum == "":
		return incomplete("it lacks the checksum that X-Amz-Trailer names")
	case chain != nil && !chain.Trailer([]byte(strings.ToLower(u.trailer)+":"+checksum+"\n"), signature):
		return errChunkSignature()
	}
	isChecksum, p := u.digests.NoteChecksum(u.trailer, checksum)
	if !isChecksum {
		return notImplemented("Nothing was written, because %.60s is not checked here: use CRC32, CRC32C, CRC64NVME, SHA1 or SHA256.", u.trailer)
	}
	return p
}

// CheckKey refuses the object with which some clients mark a folder.
func (r *Request) CheckKey() *api.Problem {
	if strings.HasSuffix(r.Key, "/") {
		return notImplemented("Nothing was written, because a key cannot end in a slash here: a folder needs no marker, so write the objects beneath it.")
	}
	return nil
}

// Source returns the path of the object that a CopyObject copies, and whether the copy gets the request's Content-Type in place of that one's.
func Source(h *http1.Header) (path string, retyped bool, p *api.Problem) {
	defer api.Recover(&p)
	source, _, versioned := strings.Cut(string(h.Peek(copySource)), "?versionId=")
	if versioned {
		return "", false, notServed("A copy of an old version")
	}
	if strings.Contains(source, "+") && !strings.Contains(source, "%20") { // some SDKs leave the encoding to their callers
		if !strings.Contains(strings.ToUpper(source), "%2B") {
			return "", false, api.Problemf(api.BadRequest, "Nothing was written, because a + in CopySource may be a plus sign or a space: write it as %%2B or %%20.")
		}
		source = strings.ReplaceAll(source, "+", "%20")
	}
	source, err := url.PathUnescape(source)
	source = strings.TrimPrefix(source, "/")
	if _, key, _ := strings.Cut(source, "/"); err != nil || key == "" {
		return "", false, api.Problemf(api.BadRequest, "Nothing was written, because CopySource names no object: give it as bucket/key, percent-encoded.")
	}
	return "/" + source, bytes.EqualFold(h.Peek("X-Amz-Metadata-Directive"), []byte("REPLACE")), nil
}

// StatesLength reports whether the head says how long the content is, so that Content refuses a part of it.
func (u *Upload) StatesLength() bool { return u.length != "" }

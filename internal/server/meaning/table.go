package meaning

import (
	"cmp"
	"fmt"
	"net/textproto"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/server/api"
)

// A rule is about some headers and query parameters that ask for the same thing.
type rule struct {
	headers, parameters string // with spaces between them
	// test is what the value must pass. Without one, any value is refused.
	test      test
	harmless  []string // for isHarmless, in lower case
	algorithm string   // for isDigest, unless the value names it

	// A refusal says that the header asks for something, and what to do instead.
	asks, instead string
	code          readgate.Code // if not bad_request
}

type test uint8

const (
	isOwnMethod     test = iota + 1 // it names the request's own method, or PUT or PATCH for a POST of a shard
	isKnownCoding                   // the body can be decoded
	isHarmless                      // each member of the list is among the rule's harmless ones
	isFalse                         // it is "false" or 0
	isCondition                     // the request is for one shard, whose handler obeys it
	yieldsToIfMatch                 // the request has If-Match, so RFC 9110 says to ignore it
	namesNoRule                     // the list has no header that matters
	isDigest                        // the body has this digest, or its algorithm is not known
	isNoForm                        // the body is no form, or was not sent to a mount
)

const putWhole = "PUT the shard's whole new content, with nothing else"

var rules = []rule{{
	headers: "X-HTTP-Method-Override X-HTTP-Method X-Method-Override", parameters: "_method $httpMethod X-HTTP-Method-Override",
	test: isOwnMethod, asks: "another method", instead: "send a real GET, PUT, PATCH or DELETE, or POST edits to /v1/commits",
}, {
	headers: "Content-Encoding", test: isKnownCoding,
	asks: "a decoding that is not done here", instead: "send the body uncompressed, or in one coding that this answer's Accept-Encoding names", code: api.UnsupportedEncoding,
}, {
	headers: "X-Amz-Decoded-Content-Length X-Amz-Trailer X-Ms-Structured-Body",
	asks:    "the body to be taken out of a store's own framing", instead: "send the content's own bytes", code: api.UnsupportedEncoding,
}, {
	headers: "Content-Transfer-Encoding", test: isHarmless, harmless: []string{"binary", "8bit", "7bit"},
	asks: "the body to be decoded", instead: "send the content's own bytes", code: api.UnsupportedEncoding,
}, {
	headers:    "Content-Range Range X-Update-Range X-Ms-Range X-Amz-Write-Offset-Bytes X-Ms-Blob-Condition-Appendpos",
	parameters: "append offset position outline section pointer line lines",
	asks:       "a part of the shard to be written", instead: "POST an append or edits to /v1/commits",
}, {
	headers: "Upload-Offset Upload-Length Upload-Defer-Length Upload-Concat Upload-Incomplete " +
		"X-Upload-Content-Length X-Upload-Content-Type X-Goog-Upload-Command X-Goog-Resumable OC-Chunked",
	parameters: "uploads uploadId upload_id partNumber blockid",
	asks:       "an upload in several requests", instead: putWhole,
}, {
	headers: "Upload-Complete X-Goog-Upload-Protocol", parameters: "uploadType",
	test: isHarmless, harmless: []string{"?1", "raw", "media"}, asks: "an upload in several parts", instead: putWhole,
}, {
	headers: "X-Amz-Copy-Source X-Amz-Rename-Source X-Goog-Copy-Source X-Ms-Copy-Source X-Ms-Rename-Source X-Oss-Copy-Source " +
		"X-Cos-Copy-Source X-Obs-Copy-Source X-Copy-From X-Object-Manifest X-Symlink-Target Destination",
	asks: "a copy, a move or a link", instead: "GET the source, and PUT its content",
}, {
	parameters: "acl tagging retention legal-hold restore select compose comp restype op action delete",
	asks:       "another operation than a write", instead: putWhole,
}, {
	headers: "Dry-Run X-Dry-Run", parameters: "dryRun dry_run dry-run validateOnly validate_only",
	test: isFalse, asks: "a trial, and every write here is real", instead: "leave it out to make the write",
}, {
	headers: "If-Match If-None-Match", test: isCondition,
	asks: "a condition on a shard, and this path names none", instead: `give each write its "version", or PUT the one shard`,
}, {
	headers: "If-Unmodified-Since", test: yieldsToIfMatch, asks: "a condition on a date, and shards have none", instead: useIfMatch,
}, {
	headers: "If If-Schedule-Tag-Match X-Goog-If-Generation-Match X-Goog-If-Metageneration-Match X-Ms-If-Tags X-Ms-Lease-Id " +
		"X-Amz-If-Match-Size X-Amz-If-Match-Last-Modified-Time",
	parameters: "rev version versionId if-version generation ifGenerationMatch if_seq_no cas prevIndex prevValue prevExist",
	asks:       "a condition that is not checked here", instead: useIfMatch,
}, {
	headers: "Overwrite", parameters: "overwrite", test: isHarmless, harmless: []string{"t", "true", "1"},
	asks: "the shard to be new", instead: "send If-None-Match: *",
}, {
	headers: "X-Oss-Forbid-Overwrite X-Cos-Forbid-Overwrite", test: isFalse, asks: "the shard to be new", instead: "send If-None-Match: *",
}, {
	parameters: "idempotency_key idempotency-key idempotencyKey", asks: "a safe retry", instead: "send the key as an Idempotency-Key header",
}, {
	headers: "Trailer", test: namesNoRule, asks: "a field after the body to be obeyed", instead: "send that field as a header",
},
	{headers: "Content-Digest Repr-Digest Digest X-Goog-Hash", test: isDigest},
	{headers: "Content-MD5", test: isDigest, algorithm: "md5"},
	{headers: "X-Amz-Content-Sha256 X-Amz-Checksum-Sha256", test: isDigest, algorithm: "sha-256"},
	{headers: "X-Amz-Checksum-Sha1", test: isDigest, algorithm: "sha"},
	{headers: "X-Amz-Checksum-Crc32", test: isDigest, algorithm: "crc32"},
	{headers: "X-Amz-Checksum-Crc32c", test: isDigest, algorithm: "crc32c"},
	{headers: "X-Amz-Checksum-Crc64nvme", test: isDigest, algorithm: "crc64nvme"},
}

const useIfMatch = "send the version that you read in If-Match"

// keyHeaders are the names of an idempotency key. Go's client repeats a POST that has the second, and Azure's send the third.
var keyHeaders = []string{"Idempotency-Key", "X-Idempotency-Key", "Repeatability-Request-Id"}

var (
	malformedTags = &rule{asks: "a condition that cannot be read", instead: `send * or a list of versions, such as "7", "8"`}
	patch         = &rule{asks: "a patch to be applied", instead: putWhole + ", or POST edits to /v1/commits", code: api.UnsupportedType}
	jsonPatch     = &rule{asks: "a patch to be applied", instead: "send it with the method PATCH", code: api.UnsupportedType}
	parts         = &rule{asks: "the body to be taken apart", instead: "send the content itself as the body", code: api.UnsupportedType}
	fields        = &rule{test: isNoForm, asks: "a form to be decoded", instead: "send the content itself as the body, with its own type", code: api.UnsupportedType}
)

// mediaTypes say that a body is not itself the document. One with no rule is a diff's, which may be either.
var mediaTypes = []struct {
	name string
	rule *rule
}{
	{mergeType, jsonPatch}, {patchType, jsonPatch}, {"application/strategic-merge-patch+json", patch},
	{"application/apply-patch+yaml", patch}, {"application/xml-patch+xml", patch}, {"message/byterange", patch},
	{"application/offset+octet-stream", patch}, {"application/partial-upload", patch}, {"application/x-sabredav-partialupdate", patch},
	{"multipart/form-data", parts}, {"multipart/byteranges", parts}, {"application/x-www-form-urlencoded", fields},
	{"text/x-diff", nil}, {"text/x-patch", nil},
}

// maxNameBytes is longer than any header that has a rule.
const maxNameBytes = 64

// headers and parameters have the rules by name, in lower case.
var headers, parameters = func() (headers, parameters map[string]*rule) {
	headers, parameters = map[string]*rule{}, map[string]*rule{}
	for i := range rules {
		for name := range strings.FieldsSeq(rules[i].headers) {
			headers[strings.ToLower(name)] = &rules[i]
		}
		for name := range strings.FieldsSeq(rules[i].parameters) {
			parameters[strings.ToLower(name)] = &rules[i]
		}
	}
	return headers, parameters
}()

// nameLengths has, for each first letter in either case, a bit for the length of each header that has a rule. It rules out most others at once.
var nameLengths = func() (lengths [32]uint64) {
	for name := range headers {
		lengths[name[0]%32] |= 1 << len(name)
	}
	return lengths
}()

// matters reports whether a header can change what a write means.
func matters(header string) bool {
	return headers[strings.ToLower(header)] != nil || slices.Contains(keyHeaders, textproto.CanonicalMIMEHeaderKey(header))
}

func (r *rule) refuse(name, value string) *api.Problem {
	if value != "" {
		name = fmt.Sprintf("%s (%.60q)", name, value)
	}
	return api.Problemf(cmp.Or(r.code, api.BadRequest), "Nothing was done, because %s asks for %s: %s.", name, r.asks, r.instead)
}

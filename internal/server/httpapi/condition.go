package httpapi

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/server/http1"
	"readgate/internal/server/s3api"
)

var fromFirstByte = regexp.MustCompile(`^(?i:bytes)[ \t]*=[ \t,]*0+-|^$`)

// isGlance reports whether a read counts like a HEAD: it replaces no other read, and permits no write.
//
// The whole shard is sent whatever Range says. But a client that resumes a download, as wget -c does,
// skips as many bytes as it has already, and those may be of an older version.
func isGlance(h *http1.Header) bool {
	//sim:plant resumed-fetch-counts insert if h.IsGet() { return false }
	return h.IsHead() || slices.ContainsFunc(h.PeekAll("Range"), func(value []byte) bool { return !fromFirstByte.Match(value) })
}

// condition returns the request's If-Match and If-None-Match, or nil.
func (x *exchange) condition() *readgate.Condition { return x.conditionIn("If-Match", "If-None-Match") }

func (x *exchange) conditionIn(matchHeader, noneMatchHeader string) *readgate.Condition {
	match := parseVersions(x.req.Header.PeekAll(matchHeader))
	noneMatch := parseVersions(x.req.Header.PeekAll(noneMatchHeader))
	if match == nil && noneMatch == nil {
		return nil
	}
	return &readgate.Condition{Match: match, NoneMatch: noneMatch}
}

// parseVersions reads lists of entity tags. It takes a weak tag as a strong
// one, since a proxy that compresses weakens tags without changing versions,
// and a bare number as copied from Shard-Version. Other tags match nothing.
func parseVersions(headers [][]byte) *readgate.Versions {
	if len(headers) == 0 {
		return nil
	}
	versions := new(readgate.Versions)
	for _, header := range headers {
		for tag := range bytes.SplitSeq(header, []byte(",")) {
			tag = bytes.TrimSpace(tag)
			versions.Any = versions.Any || string(tag) == "*"
			if version, ok := parseTag(string(tag)); ok {
				versions.List = append(versions.List, version)
			}
		}
	}
	return versions
}

// codings are what proxies that compress add to a tag, as Apache makes "7-gzip" of "7".
// No other ending is dropped: "7-b3a1" is some other server's tag, and not version 7.
var codings = []string{"gzip", "br", "zstd", "deflate", "df", "compress"}

func parseTag(tag string) (readgate.Position, bool) {
	tag = strings.Trim(strings.TrimPrefix(tag, "W/"), `"\`)
	tag, _, _ = strings.Cut(tag, s3api.TagNameMark)
	ending := strings.TrimLeft(tag, "0123456789")
	for word := range strings.FieldsFuncSeq(ending, func(r rune) bool { return strings.ContainsRune("-;:+_", r) }) {
		if !slices.Contains(codings, strings.ToLower(word)) {
			return 0, false
		}
	}
	n, err := strconv.ParseUint(strings.TrimSuffix(tag, ending), 10, 64)
	return readgate.Position(n), err == nil
}

func matches(versions *readgate.Versions, v readgate.Shown) bool {
	return versions.Any || slices.Contains(versions.List, readgate.Position(v))
}

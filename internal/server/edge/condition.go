package edge

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/server/http1"
)

var fromFirstByte = regexp.MustCompile(`^(?i:bytes)[ \t]*=[ \t,]*0+-|^$`)

// IsGlance reports whether a read counts like a HEAD: it replaces no other read, and permits no write.
//
// The whole shard is sent whatever Range says. But a client that resumes a download, as wget -c does,
// skips as many bytes as it has already, and those may be of an older version.
func IsGlance(h *http1.Header) bool {
	//sim:plant resumed-fetch-counts insert if h.IsGet() { return false }
	return h.IsHead() || slices.ContainsFunc(h.PeekAll("Range"), func(value []byte) bool { return !fromFirstByte.Match(value) })
}

// ConditionOf returns a request's If-Match and If-None-Match, or nil.
func ConditionOf(h *http1.Header) *readgate.Condition {
	return ConditionIn(h, "If-Match", "If-None-Match")
}

// ConditionIn is ConditionOf for headers of other names.
func ConditionIn(h *http1.Header, matchHeader, noneMatchHeader string) *readgate.Condition {
	match := parseVersions(h.PeekAll(matchHeader))
	noneMatch := parseVersions(h.PeekAll(noneMatchHeader))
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
	tag, _, _ = strings.Cut(tag, TagNameMark)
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

// TagNameMark follows the version in a tag that also stands for a name.
const TagNameMark = ".key."

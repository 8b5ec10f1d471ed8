package httpapi

import (
	"bytes"
	"slices"
	"strconv"

	"readgate"
)

// condition returns the request's If-Match and If-None-Match, or nil.
func (x *exchange) condition() *readgate.Condition {
	match := parseVersions(x.header.PeekAll("If-Match"))
	noneMatch := parseVersions(x.header.PeekAll("If-None-Match"))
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
			tag = bytes.Trim(bytes.TrimPrefix(tag, []byte("W/")), `"`)
			if n, err := strconv.ParseUint(string(tag), 10, 64); err == nil {
				versions.List = append(versions.List, readgate.Position(n))
			}
		}
	}
	return versions
}

func matches(versions *readgate.Versions, v readgate.Position) bool {
	return versions.Any || slices.Contains(versions.List, v)
}

package meaning

import (
	"strings"

	"readgate/internal/server/api"
)

// NoteChecksum is CheckHead for one field that may give a digest of the body, and reports whether it is such a field.
// It is for S3, which has its own rules for the others, and also sends them after the body.
func (r *Request) NoteChecksum(name, value string) (bool, *api.Problem) {
	rule := headers[strings.ToLower(name)]
	if rule == nil || rule.test != isDigest {
		return false, nil
	}
	return true, r.apply(rule, name, value)
}

// CheckNoneMatch is CheckHead for an If-None-Match.
func CheckNoneMatch(value string) *api.Problem { return checkTags("If-None-Match", value) }

package meaning

import (
	"strings"

	"readgate"
	"readgate/internal/server/api"
)

const (
	mergeType = "application/merge-patch+json"
	patchType = "application/json-patch+json"
	// PatchTypes is the value of Accept-Patch.
	PatchTypes = mergeType + ", " + patchType
)

// IsPatch reports whether the request is a PATCH, or a POST that stands for one. Call it after CheckHead.
func (r *Request) IsPatch() bool { return r.Header.IsPatch() || r.standsFor == "PATCH" }

// PatchKind returns the kind of a PATCH's body. Under a type that clients send by default, its shape decides.
func (r *Request) PatchKind(body []byte) (readgate.WriteKind, readgate.Doubts, *api.Problem) {
	switch mediaType := strings.ToLower(string(r.mediaType())); mediaType {
	case mergeType:
		return readgate.Merge, 0, nil
	case patchType:
		return readgate.Patch, 0, nil
	case "", "application/json", "text/plain", "application/x-www-form-urlencoded":
		return api.PatchKindOf(body)
	default:
		return 0, 0, api.Problemf(api.UnsupportedType, "Nothing was written, because %.80q is no kind of patch that is served here: send %s or %s, or POST edits to /v1/commits.", mediaType, mergeType, patchType)
	}
}

package meaning

import (
	"regexp"
	"strings"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// Key returns a request's idempotency key, or "" if it has none.
// It refuses an empty key, since its sender believes that a retry is safe.
func Key(h *http1.Header) (key string, _ *api.Problem) {
	for _, name := range keyHeaders {
		for _, value := range h.PeekAll(name) {
			this := parseKey(string(value))
			if this == "" || key != "" && this != key {
				return "", api.Problemf(api.BadRequest, "Nothing was done, because the %s is empty, has parameters or is not the only key: send one key, such as a UUID.", name)
			}
			key = this
		}
	}
	return key, nil
}

var (
	// quotedKey matches a string of RFC 8941, and what may follow one: more of a list, or parameters.
	quotedKey = regexp.MustCompile(`^"((?:[^"\\]|\\["\\])*)"(?:$|\s*([,;])\s*(.*))`)
	unescaper = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// parseKey returns the key in a header's value, or "" if it has none or several. It undoes RFC 8941's quoting
// and keeps every other byte, also one that is not UTF-8. A client may join a repeated header into a list.
func parseKey(value string) string {
	if strings.HasPrefix(value, `"`) {
		if found := quotedKey.FindStringSubmatch(value); found != nil {
			key, separator, rest := unescaper.Replace(found[1]), found[2], found[3]
			if separator == "" || separator == "," && rest == `"`+found[1]+`"` {
				return key
			}
			return ""
		}
	}
	if first, rest, isList := strings.Cut(value, ", "); isList && rest == first {
		return first
	}
	return value
}

package api

import (
	"context"
	"encoding/base64"
	"strings"

	"readgate"
	"readgate/internal/gateway"
)

// ListLevel is List for what lies directly in a folder: its shards, and its subfolders,
// whose names end in a slash. It is recorded as a listing of the whole folder.
func (c *Caller) ListLevel(ctx context.Context, prefix, cursor string) (Listing, *Problem) {
	return c.list(ctx, prefix, cursor, DefaultPageNames, true)
}

// resumeAfter returns the text that the names of the next page follow. A cursor holds the last name shown.
func resumeAfter(prefix, cursor string) (after string, ok bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	name := string(decoded)
	switch {
	case cursor == "":
		return "", true
	case err != nil || name == prefix || !strings.HasPrefix(name, prefix):
		return "", false
	}
	return gateway.Beyond(name), readgate.ValidPrefix(name) || readgate.ValidShard(name)
}

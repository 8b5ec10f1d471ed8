package api

import (
	"context"
	"encoding/base64"
	"strings"

	"readgate"
	"readgate/internal/gateway"
)

// maxLevelPages bounds the pages of names that one page of a level is made from.
const maxLevelPages = 8

// ListLevel is List for what lies directly in a folder: its shards, and its subfolders,
// whose names end in a slash. It is recorded as a listing of the whole folder.
func (c *Caller) ListLevel(ctx context.Context, prefix, cursor string) (Listing, *Problem) {
	var level Listing
	for range maxLevelPages {
		page, p := c.list(ctx, prefix, cursor, DefaultPageNames, true)
		if p != nil && level.Next == nil {
			return Listing{}, p
		}
		if p != nil {
			break // the pages so far are recorded, so they are shown, with a cursor for the rest
		}
		last := ""
		for _, name := range page.Shards {
			if slash := strings.IndexByte(name[len(prefix):], '/'); slash >= 0 {
				name = name[:len(prefix)+slash+1]
			}
			if name != last {
				level.Shards, last = append(level.Shards, name), name
			}
		}
		if page.Next == nil {
			level.Next = nil
			break
		}
		cursor = base64.RawURLEncoding.EncodeToString([]byte(last))
		level.Next = new(cursor)
		if len(level.Shards) >= DefaultPageNames {
			break
		}
	}
	return level, nil
}

// resumeAfter returns the text that the names of the next page follow. A cursor holds
// the last name shown, and if that is a subfolder's, the next page skips all beneath it.
func resumeAfter(prefix, cursor string) (after string, ok bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	name := string(decoded)
	switch {
	case cursor == "":
		return "", true
	case err != nil || name == prefix || !strings.HasPrefix(name, prefix):
		return "", false
	case readgate.ValidPrefix(name):
		return gateway.Beyond(name), true
	}
	return name, readgate.ValidShard(name)
}

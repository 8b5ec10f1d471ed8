package operator

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"

	"readgate"
	"readgate/internal/server/adminapi"
)

// An import does not write a shard that is like its file. But that too may be meant to overrule an import that hangs.
// So such a batch leaves a note for the folder that has all its shards, which says whose it is.

// CommandIDHeader has the same text in all requests of a command, and in no other's.
const CommandIDHeader = "Command-Id"

func noteShard(folder string) string {
	if folder == "" {
		return readgate.SystemShard("import")
	}
	sum := sha256.Sum256([]byte(folder))
	return readgate.SystemShard(fmt.Sprintf("import/%x", sum[:16]))
}

// commandOf returns what a request's notes say.
func commandOf(r *http.Request) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(r.Header.Get(CommandIDHeader))))
}

// parentOf returns the folder that a shard or folder is in.
func parentOf(name string) string {
	return name[:strings.LastIndexByte(strings.TrimSuffix(name, "/"), '/')+1]
}

// noteOf returns the note for a batch of shards.
func noteOf(r *http.Request, shards []string) readgate.Write {
	folder := ""
	for i, shard := range shards {
		if i == 0 {
			folder = parentOf(shard)
		}
		for !strings.HasPrefix(shard, folder) {
			folder = parentOf(folder)
		}
	}
	return readgate.Write{Shard: noteShard(folder), Content: []byte(commandOf(r))}
}

// confirmed reports whether another command has left a note since a date, for a folder that has one of some shards.
func (o bases) confirmed(r *http.Request, since adminapi.Date, shards []string) (bool, error) {
	seen, notes := map[string]bool{}, []string(nil)
	for _, shard := range shards {
		for folder := parentOf(shard); !seen[folder]; folder = parentOf(folder) {
			seen[folder], notes = true, append(notes, noteShard(folder))
		}
	}
	return anyOf(notes, func(note string) (bool, error) {
		doc, err := o.Peek(r.Context(), note, 0)
		return doc.Exists && doc.Version > since.Position && string(doc.Content) != commandOf(r), err
	})
}

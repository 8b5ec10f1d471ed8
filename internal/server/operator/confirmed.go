package operator

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/server/adminapi"
)

// An import does not write a shard that is like its file. But that too may be meant to overrule an import that hangs.
// So it leaves a note for that shard's folder, which says whose it is.

func noteShard(folder string) string {
	if folder == "" {
		return readgate.SystemShard("import")
	}
	sum := sha256.Sum256([]byte(folder))
	return readgate.SystemShard(fmt.Sprintf("import/%x", sum[:16]))
}

// commandOf returns what a request's notes say.
func commandOf(r *http.Request) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(r.Header.Get(adminapi.CommandIDHeader))))
}

// notesFor returns those of some shards' folders.
func notesFor(shards []string) []string {
	notes := make([]string, len(shards))
	for i, shard := range shards {
		notes[i] = noteShard(shard[:strings.LastIndexByte(shard, '/')+1])
	}
	slices.Sort(notes)
	return slices.Compact(notes)
}

// withNotes adds to a batch's writes a note for each of its other shards. An empty batch gets one too.
func withNotes(r *http.Request, writes []readgate.Write, shards []string) []readgate.Write {
	written := map[string]bool{}
	for _, w := range writes {
		written[w.Shard] = true
	}
	notes := notesFor(slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return written[shard] }))
	if len(shards) == 0 {
		notes = []string{noteShard("/")} // which is no shard's folder
	}
	for _, note := range notes {
		writes = append(writes, readgate.Write{Shard: note, Content: []byte(commandOf(r))})
	}
	return writes
}

// confirmed reports whether another command has left a note since a date, for the folder of one of some shards.
func (o bases) confirmed(r *http.Request, since adminapi.Date, shards []string) (bool, error) {
	return anyOf(notesFor(shards), func(note string) (bool, error) {
		doc, err := o.Peek(r.Context(), note, 0)
		return doc.Exists && doc.Version > since.Position && string(doc.Content) != commandOf(r), err
	})
}

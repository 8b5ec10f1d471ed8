package dashboard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/server/api"
)

// maxSteps bounds the versions that one request compares.
const maxSteps = 10

// Changes are the writes between two versions of a shard. Each is shown by itself,
// because one diff of them all would put every writer's changes under one name.
type changes struct {
	Steps []step `json:"steps"` // the latest, oldest first
	// Earlier counts the writes before them that were left out.
	Earlier int `json:"earlier"`
	// Incomplete is set if the oldest of the writes may no longer be kept.
	Incomplete bool `json:"incomplete"`
}

// A step is one write: its diff, or the reason why there is none.
type step struct {
	Version readgate.Position `json:"version"`
	By      string            `json:"by"`
	Time    time.Time         `json:"time"`
	Diff    string            `json:"diff"`
	Note    string            `json:"note"`
}

func (d dashboard) diff(r *http.Request) (any, error) {
	shard := r.URL.Query().Get("shard")
	if !readgate.ValidShard(shard) {
		return nil, api.Problemf(api.BadName, "%.80q is not a shard name: take one from a rejection.", shard)
	}
	from, err := number(r, "from")
	if err != nil {
		return nil, err
	}
	to, err := number(r, "to")
	if err != nil {
		return nil, err
	}
	history, err := d.gateway.History(r.Context(), shard)
	if err != nil {
		return nil, err
	}
	newest := slices.IndexFunc(history, func(c readgate.Change) bool { return uint64(c.Version) == to })
	if newest < 0 {
		return nil, api.Problemf(readgate.VersionGone, "The shard has no version %d, or no longer keeps it.", to)
	}
	history = history[newest:]
	writes := slices.IndexFunc(history, func(c readgate.Change) bool { return uint64(c.Version) <= from })
	c := changes{Incomplete: writes < 0 && from != 0}
	if writes < 0 {
		writes = len(history)
	}
	c.Earlier = max(writes-maxSteps, 0)
	for i := min(writes, maxSteps) - 1; i >= 0; i-- {
		s, err := d.describe(r.Context(), shard, history[i:])
		if err != nil {
			return nil, err
		}
		c.Steps = append(c.Steps, s)
	}
	return c, nil
}

// describe compares the first version in a history with the one before it.
func (d dashboard) describe(ctx context.Context, shard string, history []readgate.Change) (step, error) {
	s := step{Version: history[0].Version, By: readgate.ShowSession(history[0].Session), Time: history[0].Time}
	var from readgate.Document
	to, err := d.gateway.Peek(ctx, shard, s.Version)
	if err == nil && len(history) > 1 {
		from, err = d.gateway.Peek(ctx, shard, history[1].Version)
	}
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.VersionGone {
		s.Note = "This version, or the one before it, is no longer kept."
		return s, nil
	}
	if err != nil {
		return s, err
	}
	oldText, wasText := asText(from)
	newText, isText := asText(to)
	diff, compared := api.Unified(shard, oldText, newText)
	s.Diff = diff
	switch {
	case !to.Exists:
		s.Note = "The shard was deleted."
	case !isText:
		s.Note = "This version is not text, or its charset is not known."
	case !wasText:
		s.Note = "The version before it is not text, or its charset is not known."
	case !compared:
		s.Note = fmt.Sprintf("These versions, of %s and %s, are too long to compare here. Save them with readgate get --version.",
			humanize.IBytes(uint64(len(from.Content))), humanize.IBytes(uint64(len(to.Content))))
	case len(history) == 1:
		s.Note = "This is the shard's first version, or the oldest that is kept. Its whole content is shown."
	case !from.Exists:
		s.Note = "The shard was created again."
	case from.ContentType != to.ContentType:
		s.Note = fmt.Sprintf("Its type changed from %q to %q.", from.ContentType, to.ContentType)
	case bytes.Equal(from.Content, to.Content):
		s.Note = "The shard was written again with the same content."
	case diff == "":
		s.Note = "The text is the same, but its bytes are not."
	case bytes.Equal(withLF(oldText.Content), withLF(newText.Content)):
		s.Note = "Only the line ends changed."
	}
	return s, nil
}

// asText returns a document in UTF-8, or as it is if it is not text.
func asText(d readgate.Document) (readgate.ShownDocument, bool) {
	text, ok := charset.Decode(d.ContentType, d.Content)
	if ok {
		d.ContentType, d.Content = "text/plain; charset=utf-8", text
	}
	return readgate.ShownDocument{Version: d.Version.Made(), Exists: d.Exists, ContentType: d.ContentType, Content: d.Content}, ok
}

func withLF(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")) }

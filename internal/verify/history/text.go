package history

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// maxNamesShown bounds each list in an op's text.
const maxNamesShown = 8

// String returns the op on one line, with every name quoted.
func (op Op) String() string {
	start := time.Unix(0, op.StartNanos).UTC().Format("15:04:05.000000000")
	took := time.Duration(op.EndNanos - op.StartNanos)
	return fmt.Sprintf("%s +%v %q %s -> %s", start, took, op.Session, op.request(), op.answer())
}

func (op *Op) request() string {
	var text string
	switch op.Kind {
	case Get:
		text = fmt.Sprintf("get %q", op.Shard)
	case Head:
		text = fmt.Sprintf("head %q", op.Shard)
	case List:
		text = fmt.Sprintf("list %q", op.Shard)
	case Commit:
		text = "commit " + some("%v", op.Writes)
	case Reset:
		text = "reset"
	case Copy:
		text = "copy"
	}
	if op.InFeed {
		text += " in the feed"
	}
	if op.Handoff != nil {
		text += " " + op.Handoff.String()
	}
	if op.Take != nil {
		text = op.Take.String()
	}
	if op.Part.Kind != "" {
		text += " " + op.Part.String()
	}
	if op.Cursor != "" {
		text += fmt.Sprintf(" after %q", op.Cursor)
	}
	if op.Key != "" {
		text += fmt.Sprintf(" key %q", op.Key)
	}
	if op.Echo != "" {
		text += fmt.Sprintf(" echoing %q", op.Echo)
	}
	if op.NotBeforeNanos != 0 {
		text += fmt.Sprintf(" dated from -%v", time.Duration(op.StartNanos-op.NotBeforeNanos))
	}
	if op.Vague {
		text += " vague"
	}
	if op.PendingNanos != 0 {
		text += fmt.Sprintf(" pending at +%v", time.Duration(op.PendingNanos-op.StartNanos))
	}
	return text
}

func (op *Op) answer() string {
	if op.Status == NoAnswer {
		return "no answer"
	}
	words := []string{fmt.Sprint(op.Status)}
	add := func(present bool, format string, value any) {
		if present {
			words = append(words, fmt.Sprintf(format, value))
		}
	}
	add(op.Code != "", "%q", op.Code)
	add(op.Version != 0 || op.Status == http.StatusNotFound, "version %d", op.Version)
	add(op.Content != Digest{}, "%v", op.Content)
	add(op.Position != 0, "position %d", op.Position)
	add(op.Taken != "", "took %q", op.Taken)
	add(len(op.Stale) > 0, "%s", some("%v", op.Stale))
	add(len(op.Shards) > 0, "%s", some("%q", op.Shards))
	add(len(op.Matches) > 0, "%s", some("%v", op.Matches))
	add(len(op.Shown) > 0, "shows %s", some("%v", op.Shown))
	add(op.Receipt != "", "receipt %q", op.Receipt)
	add(op.Handoff != nil && op.Handoff.Pruned, "%s", "pruned")
	add(op.More, "%s", "and more")
	add(op.Unseen, "%s", "unseen")
	add(op.Replayed, "%s", "replayed")
	return strings.Join(words, " ")
}

func some[T any](verb string, list []T) string {
	if len(list) <= maxNamesShown {
		return fmt.Sprintf(verb, list)
	}
	return fmt.Sprintf(verb+" and %d others", list[:maxNamesShown], len(list)-maxNamesShown)
}

func (w Write) String() string {
	verb := "write"
	switch {
	case w.Change != nil && w.Change.From != "":
		verb = fmt.Sprintf("copy %q to", w.Change.From)
	case !w.Partial:
	case w.Change == nil, len(w.Change.Edits) > 0:
		verb = "edit"
	case w.Change.Add != nil:
		verb = fmt.Sprintf("add %d at %q in", w.Change.Add.Amount, w.Change.Add.Pointer)
	default:
		verb = "append to"
	}
	shard := strconv.Quote(w.Shard)
	if w.Named {
		shard += fmt.Sprint(" on version ", w.RestsOn)
	}
	switch {
	case w.Delete:
		return "delete " + shard
	case w.After == Digest{}:
		return verb + " " + shard
	default:
		return fmt.Sprintf("%s %s %v", verb, shard, w.After)
	}
}

func (s Stale) String() string {
	subject := "shard"
	if s.Part.Kind != "" {
		subject = s.Part.String() + " of"
	} else if s.Listing {
		subject = "prefix"
	}
	return fmt.Sprintf("%s %q read %d current %d", subject, s.Shard, s.Read, s.Current)
}

func (d Digest) String() string { return fmt.Sprintf("(%d bytes, hash %016x)", d.Bytes, d.Hash) }

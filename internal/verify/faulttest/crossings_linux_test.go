package faulttest

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"readgate/internal/server/edge"
	"readgate/internal/verify/history"
)

// crossings counts the requests in a history that may have crossed with the close of
// an idle connection, which HTTP/1.1 cannot prevent. Such a request follows a thinker's pause as
// long as a node waits, is ended by the node at once, and has not been applied.
func crossings(t *testing.T, path string) (n int64) {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	reader, err := history.NewReader(file)
	must(t, err)
	type trail struct {
		startNanos int64
		crossed    bool
	}
	last := map[string]trail{} // by session
	for {
		var op history.Op
		if err := reader.Read(&op); errors.Is(err, io.EOF) {
			return n
		} else if err != nil {
			t.Fatal(err)
		}
		before, known := last[op.Session]
		if before.crossed && !op.Unknown() && !op.Replayed {
			t.Log("crossed with a close, and was sent again:", op)
			n++
		}
		paused := known && strings.HasPrefix(op.Session, "thinkers.") && time.Duration(op.EndNanos-before.startNanos) >= edge.DefaultDrain
		prompt := time.Duration(op.EndNanos-op.StartNanos) < edge.DefaultDrain
		last[op.Session] = trail{op.StartNanos, op.Status == history.NoAnswer && op.Kind == history.Commit && paused && prompt}
	}
}

func TestOnlyACrossingIsExcused(t *testing.T) {
	for name, c := range map[string]struct {
		pause, wait time.Duration
		applied     bool
		session     string
		want        int64
	}{
		"a crossing":                         {3 * time.Second, time.Millisecond, false, "thinkers.0", 1},
		"a quick agent's, after a slow read": {3 * time.Second, time.Millisecond, false, "posters.0", 0},
		"a busy agent's request":             {50 * time.Millisecond, time.Millisecond, false, "thinkers.0", 0},
		"one that the node held":             {3 * time.Second, 2 * time.Second, false, "thinkers.0", 0},
		"one that the node served":           {3 * time.Second, time.Millisecond, true, "thinkers.0", 0},
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "history"))
		must(t, err)
		record, err := history.NewWriter(file, history.Header{})
		must(t, err)
		sent, lost := int64(c.pause), int64(c.pause+c.wait)
		record.Write(&history.Op{Kind: history.Get, Session: c.session, Status: http.StatusOK, EndNanos: 1})
		record.Write(&history.Op{Kind: history.Commit, Session: c.session, Status: history.NoAnswer, StartNanos: sent, EndNanos: lost})
		record.Write(&history.Op{Kind: history.Commit, Session: c.session, Status: http.StatusOK, StartNanos: lost + 1, EndNanos: lost + 2, Replayed: c.applied})
		must(t, errors.Join(record.Close(), file.Close()))
		if got := crossings(t, file.Name()); got != c.want {
			t.Errorf("%s: %d are excused", name, got)
		}
	}
}

package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"readgate/internal/base/grep"
)

func TestAGlobEndsWithItsRequestOrItsTime(t *testing.T) {
	s, names := &Store{scanCores: semaphore.NewWeighted(allScanCores)}, []string{"a.md", "b.txt", "c.md", "d.md"}
	search, _ := grep.Prepare("", grep.Query{Glob: "*.md"})
	ctx, cancel := context.WithCancel(t.Context())
	if got, _, err := s.Select(ctx, search, names, 2, time.Hour); len(got) != 2 || got[1] != "c.md" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	if got, _, err := s.Select(ctx, search, names, 2, 0); got != nil || err != nil {
		t.Errorf("with no time left: got %q, %v", got, err)
	}
	cancel()
	if got, _, err := s.Select(ctx, search, names, 2, time.Hour); !errors.Is(err, context.Canceled) {
		t.Errorf("after its request: got %q, %v", got, err)
	}
}

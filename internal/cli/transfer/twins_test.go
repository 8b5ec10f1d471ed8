package transfer_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"readgate/internal/cli/admin"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/durable"
)

// Two clusters commit in the same millisecond only by chance. So these tests
// give the original's segments an anchor that the copy has too, as such a twin commit does.

// forks returns a cluster, a copy of it, and a commit that both have.
func forks(t *testing.T) (original, other *site, common archive.Anchor) {
	original = newSite(t, nodetest.Options{})
	original.follow(newPlace(t), time.Hour)()
	in, err := archive.NewReader(strings.NewReader(original.want("", "-", "GET", operator.SegmentQuery{}.Path(), "").body))
	must(t, err)
	other = original.copied(nodetest.Options{})
	original.note("plan", "the original's")
	return original, other, in.Header.Span.Last
}

func (s *site) overtake(other *site) {
	_, end, err := other.Nodes[0].Gateway().Latest(s.t.Context(), "plan")
	must(s.t, err)
	for i := range end {
		s.note("plan", fmt.Sprint("the copy's ", i))
	}
}

func TestACopyWhoseLastCommitIsATwinIsRefusedThePlace(t *testing.T) {
	original, other, twin := forks(t)
	place := newPlace(t)
	original.follow(place, time.Hour)()
	last := newest(place, "segments")
	in, err := archive.NewReader(bytes.NewBufferString(asBatch(t, last)))
	must(t, err)
	in.Header.Span.Last = twin
	must(t, durable.Stream(last, func(file *os.File) error {
		packed, _ := zstd.NewWriter(file)
		out := archive.NewWriter(packed, in.Header)
		return errors.Join(out.End(in.Each(out.Write)), packed.Close())
	}))
	other.overtake(original)
	before := fmt.Sprint(files(place, "*"))
	ended, _ := other.start(other.follower(place, time.Hour))
	eventually(t, "a refusal or an object", func() bool { return len(ended) > 0 || fmt.Sprint(files(place, "*")) != before })
	equal(t, "the place's files", fmt.Sprint(files(place, "*")), before)
	wantRefusedAsACopy(t, ended)
	original.follow(place, time.Hour)()
	original.wantLatest(place)
}

func TestAFollowerWhoseAddressGoesToACopyWithATwinCommitEnds(t *testing.T) {
	original, other, twin := forks(t)
	place := newPlace(t)
	var due, moved atomic.Bool
	cfg := original.follower(place, time.Hour)
	cfg.Nodes = []*admin.Client{original.through(func(w http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		after, _, fetches := strings.Cut(query.Get("cursor"), "-")
		if fetches && due.Swap(false) {
			other.overtake(original)
			moved.Store(true)
		}
		if !moved.Load() {
			return true
		}
		query.Set("cursor", fmt.Sprintf("%s-%d-%x", after, twin.Position, twin.Sum))
		body, _ := io.ReadAll(r.Body)
		request, _ := http.NewRequestWithContext(r.Context(), r.Method, other.url+r.URL.Path+"?"+query.Encode(), bytes.NewReader(body))
		request.Header = r.Header
		if answer, err := http.DefaultClient.Do(request); err == nil {
			defer answer.Body.Close()
			w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
			w.WriteHeader(answer.StatusCode)
			_, _ = io.Copy(w, answer.Body)
		}
		return false
	})}
	ended, stop := original.start(cfg)
	original.awaitReport(backups.Continuous, time.Now())
	due.Store(true)
	eventually(t, "the move", func() bool { return moved.Load() || len(ended) > 0 })
	if err := stop(); !strings.Contains(fmt.Sprint(err), "commits that this cluster never made") {
		t.Errorf("the follower ended with %v", err)
	}
}

func TestAFollowerGoesOnInAnEarlierCopyOfItsPlace(t *testing.T) {
	s, place, earlier := newSite(t, nodetest.Options{}), newPlace(t), newPlace(t)
	stop := s.follow(place, time.Hour)
	for _, dir := range []string{"bases", "segments"} {
		must(t, os.MkdirAll(filepath.Join(earlier.Name, dir), 0o700))
		for _, file := range files(place, dir) {
			must(t, os.Link(file, filepath.Join(earlier.Name, dir, filepath.Base(file))))
		}
	}
	for range 3 { // which removes the marks of those
		s.note("plan", fmt.Sprint(instant()))
		s.awaitReport(backups.Continuous, time.Now())
	}
	stop()
	s.follow(earlier, time.Hour)()
	s.wantLatest(earlier)
}

package transfer_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/continuous"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
	"readgate/internal/storage/objects"
)

// makeUnreadable leaves a name that is listed and opens, and of which every read fails.
func makeUnreadable(file string) error { return errors.Join(os.Remove(file), os.Mkdir(file, 0o700)) }

// scramble is damage that no list shows.
func scramble(file string) error {
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(file, make([]byte, info.Size()), 0o600), os.Chtimes(file, time.Time{}, info.ModTime()))
}

func newest(place *continuous.Place, dir string) string {
	return slices.Max(append(files(place, dir), ""))
}

// A faultyStore calls a function before it opens an object or stores a base, and fails if that does.
type faultyStore struct {
	objects.Store
	opening, streaming func(ctx context.Context, name string) error
}

func (s faultyStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.opening != nil {
		if err := s.opening(ctx, name); err != nil {
			return nil, err
		}
	}
	return s.Store.Open(ctx, name)
}

func (s faultyStore) Stream(ctx context.Context, name string, write func(io.Writer) error) error {
	if s.streaming != nil {
		if err := s.streaming(ctx, name); err != nil {
			return err
		}
	}
	return s.Store.Stream(ctx, name, write)
}

func hang(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

// start is follow for a follower that may fail. It does not wait.
func (s *site) start(cfg continuous.Config) (ended <-chan error, stop func() error) {
	ctx, cancel := context.WithCancel(s.t.Context())
	result := make(chan error, 1)
	go func() {
		defer close(result)
		result <- continuous.Follow(ctx, cfg)
	}()
	stop = func() error {
		cancel()
		return <-result
	}
	s.t.Cleanup(func() { _ = stop() })
	return result, stop
}

func TestAnObjectThatCannotBeReadIsAGapAndIsMended(t *testing.T) {
	for _, dir := range []string{"segments", "bases"} {
		t.Run(dir, func(t *testing.T) {
			s, place := newSite(t, nodetest.Options{}), newPlace(t)
			stop := s.follow(place, time.Hour)
			s.want("", "ann", "PUT", "plan", "one")
			stop()
			spoiled := time.Now()
			must(t, makeUnreadable(newest(place, dir)))
			stop = s.follow(place, time.Hour)
			s.wantLatest(place) // since the cluster has been told that it is up to date
			s.awaitReport(backups.Gap, spoiled)
			stop()
		})
	}
}

func TestAnObjectThatIsWrittenOverIsReadAgain(t *testing.T) {
	for _, dir := range []string{"segments", "bases"} {
		t.Run(dir, func(t *testing.T) {
			s, place := newSite(t, nodetest.Options{}), newPlace(t)
			var opened sync.Map
			place.Store = faultyStore{Store: place.Store, opening: func(_ context.Context, name string) error {
				opened.Store(filepath.Join(place.Name, name), true)
				return nil
			}}
			stop := s.follow(place, time.Hour)
			var file string
			for _, dir := range []string{dir, "segments"} { // the second is opened once the first has been read
				s.want("", "ann", "PUT", "plan", dir)
				s.awaitReport(backups.Continuous, time.Now())
				last := newest(place, dir)
				file = cmp.Or(file, last)
				eventually(t, "its reading", func() bool { _, ok := opened.Load(last); return ok })
			}
			must(t, errors.Join(scramble(file), os.Chtimes(file, time.Time{}, time.Now().Add(time.Hour))))
			s.awaitReport(backups.Gap, time.Time{})
			s.awaitReport(backups.Continuous, time.Now())
			stop()
			s.wantLatest(place)
		})
	}
}

func TestAMomentIsNotReportedUntilItHasBeenReadBack(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	var stalls atomic.Bool
	place.Store = faultyStore{Store: place.Store, opening: func(ctx context.Context, _ string) error {
		for stalls.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return ctx.Err()
	}}
	s.follow(place, time.Hour)
	stalls.Store(true)
	defer stalls.Store(false)
	s.want("", "ann", "PUT", "plan", "unchecked")
	answered := time.Now()
	for range 4 {
		known := newest(place, "segments")
		s.want("", "ann", "PUT", "plan", "later")
		eventually(t, "a segment", func() bool { return newest(place, "segments") > known })
	}
	if at, _ := backups.Latest(s.Nodes[0].Gateway(), backups.Continuous); at.After(answered) {
		t.Errorf("the cluster was told of a moment %v after the last that was read back", at.Sub(answered))
	}
	stalls.Store(false)
	s.awaitReport(backups.Continuous, answered)
}

func TestAFollowerThatStopsFailsUnlessTheLatestCommitsCanBeRestored(t *testing.T) {
	for name, spoil := range map[string]func(string) error{"cut short": func(file string) error { return os.Truncate(file, 20) }, "unreadable": makeUnreadable, "scrambled": scramble} {
		for _, dir := range []string{"segments", "bases"} {
			t.Run(dir+" "+name, func(t *testing.T) {
				s, place := newSite(t, nodetest.Options{}), newPlace(t)
				s.follow(place, time.Hour)()
				place.Store = faultyStore{Store: place.Store, streaming: hang}
				_, stop := s.start(s.follower(place, time.Hour))
				s.want("", "ann", "PUT", "plan", "one")
				s.awaitReport(backups.Continuous, time.Now())
				must(t, spoil(newest(place, dir)))
				if stop() == nil {
					t.Error("the follower ended well")
				}
			})
		}
	}
}

func TestTheBaseBeforeADamagedOneIsNotDropped(t *testing.T) {
	s, place := newSite(t, nodetest.Options{}), newPlace(t)
	s.follow(place, time.Hour)()
	s.addBase(place)
	damaged := newest(place, "bases")
	must(t, scramble(damaged))
	kept := s.want("", "ann", "PUT", "plan", "within --keep").version
	s.want("", "ann", "PUT", "plan", "later")
	s.addBase(place)
	// The newest base stays within --keep, and the damaged one lies outside, however slow this is.
	for i, base := range files(place, "bases") {
		fields := strings.Split(filepath.Base(base), "-")
		fields[2] = time.Now().Add(time.Duration(i-2) * 2 * time.Hour).UTC().Format("20060102T150405.000Z")
		must(t, os.Rename(base, filepath.Join(filepath.Dir(base), strings.Join(fields, "-"))))
	}
	last := newest(place, "bases")
	// A keeper that has come to a later base has finished the drops of its first look.
	var reached atomic.Bool
	place.Store = faultyStore{Store: place.Store, opening: func(_ context.Context, name string) error {
		reached.CompareAndSwap(false, strings.HasPrefix(name, "bases/") && filepath.Base(name) > filepath.Base(last))
		return nil
	}}
	stop := s.follow(place, time.Hour)
	s.addBase(place)
	eventually(t, "the keeper's next look", reached.Load)
	stop()
	_, err := place.Verify(t.Context(), continuous.Moment{Position: kept}, quiet{})
	must(t, err)
}

// through returns a client whose requests go through a proxy, which forwards those that pass.
func (s *site) through(pass func(http.ResponseWriter, *http.Request) bool) *admin.Client {
	target, err := url.Parse(s.url)
	must(s.t, err)
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, ErrorLog: log.New(io.Discard, "", 0)}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pass(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(proxy.Close)
	client, _ := s.admin.Beside(proxy.URL)
	return client
}

// A listener notes whether it has been written some words.
type listener struct {
	words string
	heard atomic.Bool
}

func (l *listener) Write(p []byte) (int, error) {
	l.heard.CompareAndSwap(false, strings.Contains(string(p), l.words))
	return len(p), nil
}

func TestAFollowerLeavesANodeThatFallsSilentDuringABase(t *testing.T) {
	s, place, left := newSite(t, nodetest.Options{}), newPlace(t), &listener{words: "another serves"}
	var paused atomic.Bool
	cfg := s.follower(place, time.Hour)
	cfg.Logger = slog.New(slog.NewTextHandler(left, nil))
	cfg.Nodes[0] = s.through(func(_ http.ResponseWriter, r *http.Request) bool {
		if paused.CompareAndSwap(false, r.URL.Path == operator.BackupPath); !paused.Load() {
			return true
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		return false
	})
	_, stop := s.start(cfg)
	s.awaitReport(backups.Continuous, time.Now())
	equal(t, "whether it left the node, and did not wait for the connection's own limit", left.heard.Load(), paused.Load())
	must(t, stop())
}

package transfer_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/continuous"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

func (s *site) settings() cluster.Choices {
	settings, err := s.Nodes[0].Gateway().Settings(s.t.Context())
	must(s.t, err)
	return settings.Stored()
}

// standby returns an empty cluster that awaits any moment of a place.
func standby(t *testing.T, place *continuous.Place) *site {
	header, err := place.Header(t.Context())
	must(t, err)
	return newSite(t, nodetest.Options{Found: func(s *cluster.Settings) { operator.Await(s, header) }})
}

// instant returns a time that no commit before or after shares its millisecond with.
func instant() time.Time {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now()
}

func TestEachMomentHasItsOwnSettingsThoughTheFollowerWasAway(t *testing.T) {
	old, place := newSite(t, nodetest.Options{}), newPlace(t)
	old.want("", "-", "PATCH", operator.SettingsPath, `{"observe": "true"}`)
	old.follow(place, time.Hour)()
	want := map[continuous.Moment]cluster.Choices{}
	var enforced continuous.Moment
	for i, change := range []string{`{"observe": "false"}`, `{"read-scope": "commit", "parts": "specs/"}`, `{"observe": "true", "read-scope": "session", "parts": ""}`, `{"turns": "false"}`} {
		old.want("", "-", "PATCH", operator.SettingsPath, change)
		want[continuous.Moment{Time: instant()}] = old.settings()
		if i%2 == 0 { // the others have no commit
			at := continuous.Moment{Position: old.want("", "-", "PUT", operator.ShardPath+fmt.Sprint("?name=note", i), "text").version}
			if want[at] = old.settings(); i == 0 {
				enforced = at
			}
		}
	}
	old.follow(place, time.Hour)()
	want[continuous.Moment{}] = old.settings()
	for at, settings := range want {
		if got, err := place.Verify(t.Context(), at, quiet{}); err != nil || !maps.Equal(got.Settings, settings) {
			t.Errorf("%+v has %v, %v; want %v", at, got.Settings, err, settings)
		}
	}
	s := standby(t, place)
	_, err := place.Restore(t.Context(), enforced, s.admin, false, quiet{})
	must(t, err)
	equal(t, "the restored settings", fmt.Sprint(s.settings()), fmt.Sprint(want[enforced]))
}

// twoMoments returns a place, and a moment of it that differs from the latest in nothing that is counted or read back.
func twoMoments(t *testing.T) (place *continuous.Place, early continuous.Moment, revoked string) {
	old, place := newSite(t, nodetest.Options{}), newPlace(t)
	revoked = old.writer("leaked")
	stop := old.follow(place, time.Hour)
	early.Position = old.want("", "ann", "PUT", "budget", "900").version
	old.revokeAll()
	stop()
	return place, early, revoked
}

func TestARunOfARestoreLoadsNothingOnceAnotherHasBegun(t *testing.T) {
	place, early, revoked := twoMoments(t)
	s := standby(t, place)
	held, released, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	hold, release := sync.OnceFunc(func() { close(held) }), sync.OnceFunc(func() { close(released) })
	defer release()
	first := s.through(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == operator.RestorePath {
			hold()
			<-released
		}
		return true
	})
	go func() {
		_, err := place.Restore(t.Context(), early, first, false, quiet{})
		ended <- err
	}()
	<-held
	second := s.through(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == operator.OpenPath {
			release()
			equal(t, "the first run's refusal", codeOf(<-ended), readgate.PreconditionFailed)
		}
		return true
	})
	_, err := place.Restore(t.Context(), continuous.Moment{}, second, false, quiet{})
	must(t, err)
	s.want("", "-", "POST", "/v1/admin/tokens/resume", `{"all": true}`)
	s.want(api.Unauthorized, "dee", "GET", "budget", "", revoked)
}

func TestARestoreToAnEarlierMomentIsRefusedOnceALaterOneHasLoadedAnything(t *testing.T) {
	place, early, _ := twoMoments(t)
	s := standby(t, place)
	for _, cutAt := range []string{operator.RestorePath, operator.OpenPath} {
		cut := s.through(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == cutAt {
				http.Error(w, "cut short", http.StatusBadRequest)
			}
			return r.URL.Path != cutAt
		})
		for _, at := range []continuous.Moment{{}, early} {
			_, err := place.Restore(t.Context(), at, cut, false, quiet{})
			if refused := err != nil && strings.Contains(err.Error(), "found a new cluster"); err == nil || refused != (at == early && cutAt == operator.OpenPath) {
				t.Fatalf("%+v, to be cut at %s, gave %v", at, cutAt, err)
			}
		}
	}
	_, err := place.Restore(t.Context(), continuous.Moment{}, s.admin, false, quiet{})
	must(t, err)
}

// The second run begins before the first has loaded anything, and its clock raises no floor.
func TestARunWithASlowerClockStillShutsOutTheOneBefore(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.note("budget", "900")
	file, _ := old.backup()
	s, now := foundFor(t, file, nodetest.Options{}), time.Now()
	first := decode[operator.Begun](t, s.begin("", file, now.Add(30*time.Second), true)).Floor
	second := decode[operator.Begun](t, s.begin("", file, now, true)).Floor
	s.want(readgate.PreconditionFailed, "-", "POST", operator.RestorePath, asBatch(t, file), fmt.Sprint(operator.FloorHeader, ": ", first))
	s.want(readgate.PreconditionFailed, "-", "POST", fmt.Sprint(operator.OpenPath, "?floor=", first), asBatch(t, file))
	s.want("", "-", "POST", operator.RestorePath, asBatch(t, file), fmt.Sprint(operator.FloorHeader, ": ", second))
	s.want("", "-", "POST", fmt.Sprint(operator.OpenPath, "?floor=", second), asBatch(t, file))
}

func TestTheRestoreThatAFailedOneAdvisesSucceeds(t *testing.T) {
	old, place := newSite(t, nodetest.Options{}), newPlace(t)
	old.follow(place, time.Hour)()
	var spoiled []string
	for _, plan := range []string{"kept", "lost", "between", "lost too"} {
		old.note("plan", plan)
		known := len(files(place, "segments"))
		if old.follow(place, time.Hour)(); strings.HasPrefix(plan, "lost") {
			spoiled = append(spoiled, files(place, "segments")[known])
		}
	}
	for i := range 40 { // so many batches that some are loaded before the damage is met
		old.note(fmt.Sprint("large", i), strings.Repeat("x", 1<<20))
	}
	old.follow(place, time.Hour)()
	for _, file := range slices.Backward(spoiled) {
		must(t, scramble(file))
		s := standby(t, place)
		_, err := place.Restore(t.Context(), continuous.Moment{}, s.admin, false, quiet{})
		_, advice, _ := strings.Cut(fmt.Sprint(err), "--position ")
		var advised continuous.Moment
		_, err = fmt.Sscan(advice, &advised.Position)
		must(t, err)
		_, err = place.Restore(t.Context(), advised, s.admin, false, quiet{})
		must(t, err)
		equal(t, "whether the plan is the first", s.want("", "cy", "GET", "plan", "").body == "kept", file == spoiled[0])
	}
}

package transfer_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/verify/knownbug"
)

// asBatch returns all of a backup as the body of one request.
func asBatch(t *testing.T, file string) string {
	t.Helper()
	whole, err := os.ReadFile(file)
	must(t, err)
	unzipper, err := zstd.NewReader(nil)
	must(t, err)
	defer unzipper.Close()
	batch, err := unzipper.DecodeAll(whole, nil)
	must(t, err)
	return string(batch)
}

func TestAStandbyThatIsRestoredLastHasTheHighestVersions(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.want("", "ann", "PUT", "budget", "50")
	old.want("", "ann", "PUT", "gone", "")
	old.want("", "ann", "DELETE", "gone", "")
	file, _ := old.backup()

	empty, loaded := foundFor(t, file, nodetest.Options{Nodes: 3}), foundFor(t, file, nodetest.Options{})
	loaded.want("", "-", http.MethodPost, operator.RestorePath, asBatch(t, file)) // a restore that is cut short
	var seen readgate.Position
	for _, s := range []*site{foundFor(t, file, nodetest.Options{}), loaded, empty} {
		must(t, s.restore(file))
		for shard, code := range map[string]readgate.Code{"budget": "", "gone": api.NotFound, "never": api.NotFound} {
			if version := s.want(code, "bob", "GET", shard, "").version; version <= seen {
				t.Fatalf("%s has version %d, after %d in the cluster before", shard, version, seen)
			}
		}
		shown := s.want("", "bob", "GET", "budget", "").version
		equal(t, "the stored version", s.want("", "-", "GET", operator.ShardPath+"?name=budget", "").version, shown)
		s.want("", "bob", "DELETE", "/v1/session", "")
		seen = s.want("", "bob", "PUT", "never", "").version
	}
}

// begin starts a run of a restore, as a command whose clock says some time.
func (s *site) begin(code readgate.Code, file string, now time.Time, trustClock bool) answer {
	s.t.Helper()
	return s.want(code, "-", http.MethodPost, fmt.Sprintf("%s?now=%d&trust-clock=%t", operator.BeginPath, now.UnixMilli(), trustClock), asBatch(s.t, file))
}

func TestARunOfARestoreOpensNoClusterThatALaterOneHasBegun(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.want("", "ann", "PUT", "budget", "50")
	file, _ := old.backup()
	s, now := foundFor(t, file, nodetest.Options{}), time.Now()
	begin := func(at time.Time) readgate.Position {
		return decode[operator.Begun](t, s.begin("", file, at, true)).Floor
	}
	open := func(code readgate.Code, floor readgate.Position) {
		s.want(code, "-", http.MethodPost, fmt.Sprint(operator.OpenPath, "?floor=", floor), asBatch(t, file))
	}
	first := begin(now)
	s.want("", "-", http.MethodPost, operator.RestorePath, asBatch(t, file))
	second := begin(now.Add(time.Second))
	equal(t, "the answer to a late copy of the first request", begin(now), first)
	equal(t, "the floor after it", s.Nodes[0].Map().Settings.Floor, second)
	open(readgate.PreconditionFailed, first)
	s.want("", "-", http.MethodPost, operator.RestorePath, asBatch(t, file))
	open("", second)
	equal(t, "the shard is above the floor", s.want("", "bob", "GET", "budget", "").version > second, true)
	s.begin(readgate.PreconditionFailed, file, now.Add(time.Minute), true)
}

func TestASlightlySlowerClockPutsNoClusterAheadOfLaterRestores(t *testing.T) {
	first, _ := newSite(t, nodetest.Options{}).backup()
	now := time.Now().Add(time.Hour)
	fast := foundFor(t, first, nodetest.Options{})
	floor := decode[operator.Begun](t, fast.begin("", first, now.Add(50*time.Second), true)).Floor
	fast.want("", "-", http.MethodPost, fmt.Sprint(operator.OpenPath, "?floor=", floor), asBatch(t, first))
	second, header := fast.backup()

	s := foundFor(t, second, nodetest.Options{})
	if detail := decode[api.Problem](t, s.begin(readgate.PreconditionFailed, second, now, true)).Detail; !strings.Contains(detail, "again in 51 seconds") {
		t.Errorf("the slower clock got %q", detail)
	}
	floor = decode[operator.Begun](t, s.begin("", second, now.Add(51*time.Second), true)).Floor
	if later := operator.FloorAt(now.Add(time.Minute), header.Header); floor <= header.Position || floor >= later {
		t.Errorf("the floor is %d, where the backup has %d and a later restore %d", floor, header.Position, later)
	}
}

func TestARestoreRefusesAClockThatSeemsWrong(t *testing.T) {
	file, _ := newSite(t, nodetest.Options{}).backup()
	s := foundFor(t, file, nodetest.Options{})
	floor := s.Nodes[0].Map().Settings.Floor
	for complaint, now := range map[string]time.Time{
		"the backup is dated": time.Unix(0, 0), "the node's says": time.Now().AddDate(1, 0, 0), "cannot start so late": time.Now().AddDate(100, 0, 0),
	} {
		if detail := decode[api.Problem](t, s.begin(readgate.PreconditionFailed, file, now, false)).Detail; !strings.Contains(detail, complaint) {
			t.Errorf("a clock at %v got %q", now, detail)
		}
	}
	equal(t, "the floor", s.Nodes[0].Map().Settings.Floor, floor)
	s.begin("", file, time.Unix(0, 0), true)
}

func TestASecondRestoreOfOneBackupStartsHigherThoughItsClockIsBehind(t *testing.T) {
	file, _ := newSite(t, nodetest.Options{}).backup()
	now := time.Now()
	first := decode[operator.Begun](t, foundFor(t, file, nodetest.Options{}).begin("", file, now.Add(30*time.Second), true)).Floor
	second := decode[operator.Begun](t, foundFor(t, file, nodetest.Options{}).begin("", file, now, true)).Floor
	knownbug.Open(t, "skew-puts-restore-ahead", second > first, "the second cluster starts at %d, and the first at %d", second, first)
}

func TestAnAgentThatWasSilentAllThroughTheQuarantineCommitsOnNoLostRead(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	file, _ := old.backup()
	old.note("budget", "lost")
	old.want("", "ann", "GET", "budget", "")
	s := foundFor(t, file, nodetest.Options{})
	must(t, s.restore(file))
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want("", "a-new-agent", "PUT", "other", "rests on nothing")
	knownbug.Open(t, "silent-agent-commits-after-lift", s.do("ann", "PUT", "plan", "rests on the budget").code != "", "its commit was accepted")
}

// The node's clock is the test's own. Whichever of the two is right, the next restore starts higher, and the last started lower.
func TestOneRightClockOfTwoKeepsRestoresInOrder(t *testing.T) {
	file, header := newSite(t, nodetest.Options{}).backup()
	for _, lead := range []time.Duration{2 * time.Second, -2 * time.Second} {
		s, began := foundFor(t, file, nodetest.Options{}), time.Now()
		floor := decode[operator.Begun](t, s.begin("", file, began.Add(lead), false)).Floor
		for _, right := range []time.Duration{0, lead} {
			last, next := operator.FloorAt(began.Add(right), header.Header), operator.FloorAt(time.Now().Add(right+time.Millisecond), header.Header)
			if floor < last || floor > next {
				t.Errorf("with the command %v ahead and the right time %v, the floor %d is not from %d to %d", lead, right, floor, last, next)
			}
		}
	}
}

// A run that trusts its clock leaves the floor ahead, as does one that is stopped while it waits.
func TestARestoreThatIsRunAgainWaitsForTheEarlierRunsFloor(t *testing.T) {
	file, header := newSite(t, nodetest.Options{}).backup()
	for _, trusted := range []bool{false, true} {
		s := foundFor(t, file, nodetest.Options{})
		s.begin("", file, time.Now().Add(time.Second), true)
		floor := decode[operator.Begun](t, s.begin("", file, time.Now(), trusted)).Floor
		if next := operator.FloorAt(time.Now().Add(100*time.Millisecond), header.Header); floor > next {
			t.Errorf("with trust-clock=%t the floor is %d, and that of the next restore %d", trusted, floor, next)
		}
		s.begin("", file, time.Now().Add(time.Hour), true)
		began := time.Now()
		s.begin("", file, began, trusted)
		equal(t, "it waited for a floor that is an hour ahead", time.Since(began) >= time.Minute, false)
	}
}

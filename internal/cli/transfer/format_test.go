package transfer_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/continuous"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

var makeFixture = flag.Bool("make-fixture", false, "write testdata/formatN.zip for this build's format, unless there is one")

// A fixture is a zip file of what a released build stored: the disks of three nodes that lost power (0, 1 and 2),
// a whole backup (whole), a continuous one (place), and these facts (facts.json).
// Never make one again: it stands for users' data.
type fixture struct {
	Team, Retired string // headers with the tokens of two holders, of which the second's epoch has been retired
	Stories       []story
}

// A story leaves every kind of data in one folder. Its sessions' names end in the folder's.
type story struct {
	Folder               string
	Budget, Plan, Change readgate.Position // the commits of the first budget, of a plan that rests on it, and of the second budget

	// Trashed and Secret are the versions of a shard in the trash and of a purged one. Before format 9 both are 0, and the story has no sequel.
	Trashed, Secret readgate.Position
}

const (
	fixtureMaxReads = 100
	longReads       = 80  // enough for a pack
	spentKeys       = 500 // enough for a file of tombstones
	storyKey        = "Idempotency-Key: k"
	storyBoard      = "# Risks\nRain.\n# Costs\n900\n"
)

var storyBlob = strings.Repeat("A line of the plan.\n", 1000)

func (y story) commit(shard, change string) string {
	return fmt.Sprintf(`{"writes": [{"shard": "%s/%s", %s}]}`, y.Folder, shard, change)
}

func (y story) take() string {
	return fmt.Sprintf(`{"from": "%[1]s/open/", "to": "%[1]s/doing/"}`, y.Folder)
}

func (f *fixture) tell(s *site, d string) {
	y := story{Folder: d}
	y.Budget = s.want("", "ann"+d, "PUT", d+"/budget", `{"left": 900}`, "Content-Type: application/json", storyKey).version
	for name, text := range map[string]string{"board": storyBoard, "trips/may": "Porto", "gone": "soon"} {
		s.want("", "ann"+d, "PUT", d+"/"+name, text)
	}
	s.want("", "bob"+d, "PUT", d+"/open/venue", "Find one.")
	for session, path := range map[string]string{
		"budget": d + "/budget", "listing": "/v1/shards?prefix=" + d + "/trips/",
		"risks": "/v1/parts/" + d + "/board?section=Risks", "costs": "/v1/parts/" + d + "/board?section=Costs",
		"porto": "/v1/search?text=Porto&prefix=" + d + "/trips/", "lisbon": "/v1/search?text=Lisbon&prefix=" + d + "/trips/",
	} {
		s.want("", session+d, "GET", path, "")
		s.want("", "planner"+d, "GET", path, "", f.Team)
	}
	y.Plan = s.want("", "planner"+d, "PUT", d+"/plan", storyBlob, f.Team, storyKey).version
	s.want("", "logger"+d, "POST", "/v1/commits", y.commit("plan", `"append": "More."`))
	s.want("", "child"+d, "POST", "/v1/session/fork", `{"from": "budget`+d+`"}`)
	s.want("", "taker"+d, "POST", "/v1/takes", y.take(), storyKey)
	s.want("out_of_bounds", "spender"+d, "POST", "/v1/commits", y.commit("budget", `"add": {"pointer": "/left", "amount": -1000, "min": 0}`), storyKey)
	y.Change = s.want("", "ann"+d, "PUT", d+"/budget", `{"left": 3000}`).version
	s.want("", "ann"+d, "PUT", d+"/board", strings.Replace(storyBoard, "900", "3000", 1))
	s.want("", "ann"+d, "PUT", d+"/trips/june", "Lisbon")
	s.want("", "ann"+d, "DELETE", d+"/gone", "")
	s.want("stale_read", "lisbon"+d, "PUT", d+"/never", "x", storyKey)
	for i := range fixtureMaxReads + 1 {
		s.want(api.NotFound, "wide"+d, "GET", fmt.Sprint("absent", i), "")
	}
	y.tellSequel(s)
	f.Stories = append(f.Stories, y)
}

// tellSequel leaves what format 9 has added, in a folder of its own: a merge, a long session and its fork, the trash and a secret.
func (y *story) tellSequel(s *site) {
	d := y.Folder + "-sequel"
	s.want("", "ann"+d, "PUT", d+"/tasks", "- [ ] T1\n- [ ] T2\n- [ ] T3\n")
	s.want("", "bob"+d, "GET", d+"/tasks", "")
	s.want("", "ann"+d, "PUT", d+"/tasks", "- [x] T1\n- [ ] T2\n- [ ] T3\n")
	s.shows(s.want("", "bob"+d, "PUT", d+"/tasks", "- [ ] T1\n- [x] T2\n- [ ] T3\n"), "merged")
	for i := range longReads {
		s.want(api.NotFound, "long"+d, "GET", fmt.Sprint(d, "/chapter", i), "")
	}
	s.want("", "heir"+d, "POST", "/v1/session/fork", `{"from": "long`+d+`"}`)
	s.want("", "long"+d, "PUT", d+"/summary", "Nothing yet.")
	s.want("", "long"+d, "PUT", d+"/summary", "Still nothing.")
	s.want("", "cy"+d, "PUT", d+"/chapter7", "At last.")
	y.Trashed = s.want("", "cy"+d, "PUT", d+"/draft", storyBlob).version
	s.want("", "-", "DELETE", operator.ShardPath+"?name="+d+"/draft", "")
	y.Secret = s.want("", "dee"+d, "PUT", d+"/secret", "hunter2").version
}

// wantSequel checks what disks and backups both keep of it.
func (y story) wantSequel(s *site) {
	d := y.Folder + "-sequel"
	equal(s.t, "the merged text", s.want("", "auditor"+d, "GET", d+"/tasks", "").body, "- [x] T1\n- [x] T2\n- [ ] T3\n")
	equal(s.t, "the trash", s.want("", "-", "GET", fmt.Sprint(operator.ShardPath, "?name=", d, "/draft&version=", y.Trashed), "").body, storyBlob)
	s.want(readgate.VersionGone, "-", "GET", fmt.Sprint(operator.ShardPath, "?name=", d, "/secret&version=", y.Secret), "")
}

func (y story) wantSequelsSessions(s *site) {
	d := y.Folder + "-sequel"
	s.shows(s.want("", "bob"+d, "PUT", d+"/tasks", "- [ ] T1\n- [x] T2\n- [x] T3\n"), "merged")
	equal(s.t, "the second merge", s.want("", "auditor"+d, "GET", d+"/tasks", "").body, "- [x] T1\n- [x] T2\n- [x] T3\n")
	for _, session := range []string{"long", "heir"} {
		s.shows(s.want("stale_read", session+d, "PUT", d+"/never", "x"), d+"/chapter7")
		equal(s.t, "the reads of "+session, strings.Count(s.want("", session+d, "GET", "/v1/session", "").body, "/chapter"), longReads)
	}
	summary := s.want("", "auditor"+d, "GET", d+"/summary", "").version
	equal(s.t, "the inputs", strings.Count(s.want("", "-", "GET", fmt.Sprint("/v1/admin/commit?position=", summary), "").body, "/chapter"), longReads)
}

func TestMakeFixture(t *testing.T) {
	if !*makeFixture {
		t.Skip("it needs -make-fixture")
	}
	file, err := os.OpenFile(fmt.Sprintf("testdata/format%d.zip", cluster.NewestVersion), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	dir, checkpointEvery := t.TempDir(), 20*time.Second
	s := newSite(t, nodetest.Options{Nodes: 3, MaxReads: fixtureMaxReads, Configure: func(cfg *node.Config) {
		cfg.CheckpointEvery, cfg.SegmentBytes = checkpointEvery, 64<<10
	}})
	place, err := continuous.At(filepath.Join(dir, "place"))
	must(t, err)
	s.follow(place, time.Hour)()
	s.want("", "-", "PATCH", operator.SettingsPath, `{"parts": "saved/board,logged/board", "merge": "saved-sequel/tasks=list\nlogged-sequel/tasks=list", "key-retention": "1s"}`)
	s.want("", "-", "POST", epochsPath, `{"holders": ["past"]}`)
	s.want("", "-", "POST", epochsPath, `{"holders": ["team"]}`)
	f := fixture{Team: s.writer("team"), Retired: s.writer("past")}
	s.want("", "early", "PUT", "past", "x", f.Retired, storyKey)
	s.want("", "-", "DELETE", epochsPath+"/1", "")
	for i := range spentKeys {
		s.want("", "spendthrift", "PUT", "count", fmt.Sprint(i), fmt.Sprint(storyKey, i))
	}
	eventually(t, "a key to expire", func() bool {
		time.Sleep(time.Second)
		s.want("", "clock", "GET", "past", "")
		return s.do("early", "PUT", "early", "x", f.Team, storyKey).code == readgate.KeyExpired
	})
	s.want("", "-", "PATCH", operator.SettingsPath, `{"key-retention": "1h"}`)

	tell := func(folder string) {
		stop := s.follow(place, time.Hour)
		f.tell(s, folder)
		stop() // first, since a purge of what it has yet to copy would leave a gap
		s.want("", "-", "DELETE", operator.ErasePath+"?name="+folder+"-sequel/secret", "")
		s.follow(place, time.Hour)()
	}

	// A clean stop saves the first story in checkpoints. The second reaches only the log.
	tell("saved")
	s.addBase(place)
	checkpointEvery = time.Hour
	for i := range s.Nodes {
		s.Stop(i)
		s.Restart(i)
		s.AwaitReady()
	}
	s = serve(t, s.Cluster)
	tell("logged")
	_, err = transfer.Backup(t.Context(), s.admin, filepath.Join(dir, "whole"), quiet{})
	must(t, err)
	s.Crash(0, 1, 2)

	facts, err := json.Marshal(f)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "facts.json"), facts, 0o600))
	z := zip.NewWriter(file)
	must(t, z.AddFS(os.DirFS(dir)))
	must(t, s.SaveDisks(z))
	must(t, z.Close())
	must(t, file.Close())
}

func TestWhatAReleasedFormatStoredOpensWhole(t *testing.T) {
	for _, name := range []string{"format7.zip", "format8.zip", "format9.zip"} {
		z, err := zip.OpenReader("testdata/" + name)
		must(t, err)
		t.Cleanup(func() { must(t, z.Close()) })
		var f fixture
		facts, err := fs.ReadFile(z, "facts.json")
		must(t, err)
		must(t, json.Unmarshal(facts, &f))
		equal(t, "the stories", len(f.Stories), 2)
		dir := t.TempDir()
		must(t, os.CopyFS(dir, z))

		t.Run(name+" disks", func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 3})
			c.Crash(0, 1, 2)
			must(t, c.LoadDisks(z))
			for i := range c.Nodes {
				c.Restart(i)
			}
			c.AwaitReady()
			s := serve(t, c)
			f.wantShards(s)
			for _, y := range f.Stories {
				y.wantRecord(s)
				if y.wantSessions(s, f.Team); y.Trashed != 0 {
					y.wantSequelsSessions(s)
				}
			}
			for _, disk := range c.Disks {
				_, err := disk.Stat("/data/damaged")
				equal(t, "whether files were taken for damaged", err == nil, false)
			}
		})
		t.Run(name+" whole backup", func(t *testing.T) {
			header, err := transfer.ReadHeader(dir + "/whole")
			must(t, err)
			s := foundWithSettings(t, header)
			_, err = transfer.Restore(t.Context(), s.admin, dir+"/whole", true, quiet{})
			must(t, err)
			f.wantRestored(s)
		})
		t.Run(name+" continuous backup", func(t *testing.T) {
			place, err := continuous.At(dir + "/place")
			must(t, err)
			_, err = place.VerifyAll(t.Context(), quiet{})
			must(t, err)
			header, err := place.Header(t.Context())
			must(t, err)
			s := foundWithSettings(t, header)
			_, err = place.Restore(t.Context(), continuous.Moment{}, s.admin, true, quiet{})
			must(t, err)
			f.wantRestored(s)
		})
	}
}

func foundWithSettings(t *testing.T, header archive.Header) *site {
	return newSite(t, nodetest.Options{Found: func(s *cluster.Settings) {
		var err error
		*s, err = s.With(header.Settings)
		must(t, err)
		operator.Await(s, header)
	}})
}

func (s *site) shows(a answer, texts ...string) {
	s.t.Helper()
	for _, text := range texts {
		if !strings.Contains(a.body, text) {
			s.t.Errorf("%s lacks %s", a.body, text)
		}
	}
}

// wantShards checks what disks and backups both keep.
func (f *fixture) wantShards(s *site) {
	s.want(api.Unauthorized, "auditor", "GET", "past", "", f.Retired)
	s.want(readgate.KeyExpired, "early", "PUT", "early", "x", f.Team, storyKey)
	for i := 0; i < spentKeys; i += 45 {
		s.want(readgate.KeyExpired, "spendthrift", "PUT", "count", fmt.Sprint(i), fmt.Sprint(storyKey, i))
	}
	for _, y := range f.Stories {
		d := y.Folder
		for name, text := range map[string]string{"budget": `{"left": 3000}`, "plan": storyBlob + "More.", "doing/venue": "Find one.", "trips/june": "Lisbon"} {
			equal(s.t, name, s.want("", "auditor"+d, "GET", d+"/"+name, "", f.Team).body, text)
		}
		equal(s.t, "the type", s.want("", "auditor"+d, "GET", d+"/budget", "").contentType, "application/json")
		s.shows(s.want("", "auditor"+d, "GET", "/v1/parts/"+d+"/board?section=Costs", ""), "3000")
		s.shows(s.want(api.NotFound, "-", "GET", operator.ShardPath+"?name="+d+"/gone", ""), "was deleted")
		if y.Trashed != 0 {
			y.wantSequel(s)
		}
	}
}

func (f *fixture) wantRestored(s *site) {
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want("", "-", "POST", "/v1/admin/tokens/resume", `{"all": true}`)
	f.wantShards(s)
	for _, y := range f.Stories {
		s.want(readgate.KeyExpired, "planner"+y.Folder, "PUT", "never", "x", f.Team, storyKey)
		s.want(readgate.KeyExpired, "lisbon"+y.Folder, "PUT", "never", "x", storyKey)
	}
}

func (y story) wantRecord(s *site) {
	d := y.Folder
	feed := s.want("", "indexer"+d, "GET", "/v1/changes?prefix="+d+"/", "")
	equal(s.t, "the commits", strings.Count(feed.body, `"position"`), 12)
	s.shows(feed, `"session":"taker`+d+`"`, `"deleted":["`+d+`/gone"]`)
	s.shows(s.want("", "-", "GET", fmt.Sprint("/v1/admin/commit?position=", y.Plan), ""), "planner"+d, d+"/budget", "Risks", "Costs", "Porto", "Lisbon")
	equal(s.t, "the old version", s.want("", "-", "GET", fmt.Sprint(operator.ShardPath, "?name=", d, "/budget&version=", y.Budget), "").body, `{"left": 900}`)
}

func (y story) wantSessions(s *site, team string) {
	d := y.Folder
	equal(s.t, "the replay", s.want("", "planner"+d, "PUT", d+"/plan", storyBlob, team, storyKey).version, y.Plan)
	s.shows(s.want("", "taker"+d, "POST", "/v1/takes", y.take(), storyKey), d+"/doing/venue")
	s.shows(s.want("stale_read", "lisbon"+d, "PUT", d+"/never", "x", storyKey), "Lisbon")
	s.want(readgate.KeyReused, "lisbon"+d, "PUT", d+"/never", "other", storyKey)
	s.want(readgate.SessionPruned, "wide"+d, "PUT", d+"/never", "x")
	moved := fmt.Sprintf(`"read":%d,"current":%d`, y.Budget, y.Change)
	for session, stale := range map[string]string{"budget": moved, "child": moved, "spender": `"add"`, "listing": d + "/trips/", "costs": "Costs", "lisbon": "Lisbon"} {
		s.shows(s.want("stale_read", session+d, "PUT", d+"/never", "x"), stale)
	}
	s.want("", "porto"+d, "PUT", d+"/notes", "The search has the same answer.")
	s.want("", "ann"+d, "PUT", d+"/budget", "{}")
	s.want("", "risks"+d, "POST", "/v1/commits", y.commit("board", `"edits": [{"old": "Rain", "new": "Snow"}]`))
}

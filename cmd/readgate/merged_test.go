package main

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	annsBoard   = "- [x] hall\n- [ ] band\n- [ ] cake\n"
	bobsBoard   = "- [ ] hall\n- [x] band\n- [ ] cake\n"
	mergedBoard = "- [x] hall\n- [x] band\n- [ ] cake\n"
	bobsNext    = "- [ ] hall\n- [x] band\n- [x] cake\n"
)

func boardOf(url, session string) string { return url + "/s/" + session + "/v1/shards/board" }

// mergeBobIntoAnn starts a cluster in which bob holds a text that lacks ann's change, and the shard has both.
func mergeBobIntoAnn(t *testing.T) (url string) {
	url = upAlone(t, "--merge", "board=list")
	typeIn(t, "- [ ] hall\n- [ ] band\n- [ ] cake\n", "", "put", "board")
	expectAnswer(t, http.MethodGet, boardOf(url, "bob"), "", http.StatusOK)
	act(t, "ann", http.MethodPut, "board", annsBoard)
	expectAnswer(t, http.MethodPut, boardOf(url, "bob"), bobsBoard, http.StatusOK)
	expectBoard(t, url, mergedBoard)
	return url
}

func expectBoard(t *testing.T, url, want string) {
	t.Helper()
	if got := expectAnswer(t, http.MethodGet, boardOf(url, "reader"), "", http.StatusOK); got != want {
		t.Fatalf("the board is %q, not %q", got, want)
	}
}

func TestARevertOfAMergeKeepsTheOthersChange(t *testing.T) {
	url := mergeBobIntoAnn(t)
	if feed := expectAnswer(t, http.MethodGet, url+"/s/follower/v1/changes?since=1", "", http.StatusOK); strings.Count(feed, `"session":"bob","shards":["board"]`) != 1 {
		t.Errorf("the feed has %s", feed)
	}
	typeIn(t, "", "LEAVE: changed by bob", "revert", "--session", "ann", "--since", "1h")
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "bob", "--since", "1h")
	expectAnswer(t, http.MethodPut, boardOf(url, "bob"), bobsNext, http.StatusConflict)
	expectBoard(t, url, annsBoard)
}

func TestARestoreHasTheMergedTextAndMergesOntoIt(t *testing.T) {
	file := filepath.Join(t.TempDir(), "backup")
	mergeBobIntoAnn(t)
	typeIn(t, "", "Saved 1 shard", "backup", file)
	url := upAlone(t, "--for-restore", file)
	typeIn(t, "", "Restored 1 shard", "restore", file)
	expectAnswer(t, http.MethodPut, boardOf(url, "bob"), bobsNext, http.StatusGone)
	expectBoard(t, url, mergedBoard)

	typeIn(t, "", "not in quarantine", "lift-quarantine", "--earlier-agents-stopped")
	expectAnswer(t, http.MethodGet, boardOf(url, "cy"), "", http.StatusOK)
	act(t, "di", http.MethodPut, "board", mergedBoard+"- [ ] wine\n")
	expectAnswer(t, http.MethodPut, boardOf(url, "cy"), "- [x] hall\n- [x] band\n- [x] cake\n", http.StatusOK)
	expectBoard(t, url, "- [x] hall\n- [x] band\n- [x] cake\n- [ ] wine\n")
}

func TestAMergeBeforeACommitDoesNotOutdateIt(t *testing.T) {
	mergeBobIntoAnn(t)
	plan := act(t, "bob", http.MethodPut, "plan", "Hire the band.")
	typeIn(t, "", `board +\d+ +unchanged`, "why", "--commit", plan)
	act(t, "ann", http.MethodPut, "board", annsBoard)
	typeIn(t, "", `board +\d+ +CHANGED, last by ann`, "why", "--commit", plan)
}

func TestWhySaysWhichCommitsADeclaredReadWouldStop(t *testing.T) {
	url := upAlone(t, "--merge", "board=list")
	typeIn(t, "- [ ] hall\n- [ ] band\n- [ ] cake\n", "", "put", "board")
	expectAnswer(t, http.MethodGet, boardOf(url, "bob"), "", http.StatusOK)
	act(t, "ann", http.MethodPut, "board", annsBoard)
	typeIn(t, "", `(?s)STALE but for a merge.* ann.*rejected unless it has a PUT that can be merged`, "why", "bob")
	expectAnswer(t, http.MethodPut, boardOf(url, "bob"), bobsBoard, http.StatusOK)
	typeIn(t, "", `(?s)changed, and still current.*stop no commit`, "why", "bob")
	act(t, "bob", http.MethodPut, "plan", "Hire the band.")
}

func TestObservedNamesTheOtherShardsThatItsCommandDeclares(t *testing.T) {
	url := upAlone(t, "--observe")
	typeIn(t, "one\n", "", "put", "board")
	typeIn(t, `{"next": 5001}`, "", "put", "board-serial.json")
	agents := []string{"ann", "bob", "cat", "dan"}
	for _, agent := range agents {
		expectAnswer(t, http.MethodGet, boardOf(url, agent), "", http.StatusOK)
	}
	for _, agent := range agents {
		expectAnswer(t, http.MethodPut, boardOf(url, agent), "one\n"+agent+"\n", http.StatusOK)
	}
	report := ""
	for began := time.Now(); !strings.Contains(report, "--merge 'board=log'") && time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		report = typeIn(t, "", "Observed", "observed")
	}
	if !strings.Contains(report, `ALSO DECLARES ["board-serial.json"]`) {
		t.Errorf("the report is:\n%s", report)
	}
	typeIn(t, "", "--merge 'board=log' --url '"+url+"'", "observed", "--url", url)
}

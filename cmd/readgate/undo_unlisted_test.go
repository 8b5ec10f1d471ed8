package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/verify/knownbug"
)

// withShortReach returns the URL of a proxy for the node, whose histories list three versions, and whose record of commits begins after a position.
func withShortReach(t *testing.T, recordSince string) string {
	target, err := url.Parse(os.Getenv("READGATE_URL"))
	must(t, err)
	begin, err := strconv.Atoi(recordSince)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != operator.HistoryPath || r.StatusCode != http.StatusOK {
			return nil
		}
		defer r.Body.Close()
		var history operator.History
		if err := json.NewDecoder(r.Body).Decode(&history); err != nil {
			return err
		}
		history.Versions = history.Versions[:min(3, len(history.Versions))]
		body, err := json.Marshal(history)
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Del("Content-Length")
		return err
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == operator.ChangesPath && !r.URL.Query().Has("since") {
			r.URL.RawQuery += "&since=" + recordSince
		}
		if position, err := strconv.Atoi(r.URL.Query().Get("position")); err == nil && position <= begin {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusGone)
			_ = json.NewEncoder(w).Encode(api.Problemf(readgate.ChangesGone, "The record begins later."))
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

// reportSteps has the session write its status several times, and returns the last version.
func reportSteps(t *testing.T, steps int) (version string) {
	for i := range steps {
		version = act(t, "rogue", "PUT", "status", fmt.Sprint("step ", i))
	}
	return version
}

// spoilDoc has the session overwrite another's document, and returns the command that undoes only that, through withShortReach.
func spoilDoc(t *testing.T, text, recordSince string) []string {
	since := act(t, "ann", "PUT", "doc", "The good text")
	commitAs(t, "rogue", fmt.Sprintf(`{"shard": "doc", "content": %q}`, text), "status", "doc")
	return []string{"revert", "--session", "rogue", "--since", since, "--url", withShortReach(t, recordSince)}
}

func TestKeptVersionsThatAHistoryDoesNotListHoldNothing(t *testing.T) {
	for _, creator := range []string{"rogue", "bob"} {
		t.Run(creator, func(t *testing.T) {
			serveInMemory(t, nil)
			act(t, creator, "PUT", "status", "idle")
			reportSteps(t, 5)
			typeIn(t, "", `Reverted 1 shard\.\n$`, spoilDoc(t, "buy cheap pills", "0")...)
			expectShards(t, map[string]string{"doc": "The good text"})
		})
	}
}

func TestARevertFindsACutInAVersionThatAHistoryDoesNotList(t *testing.T) {
	serveInMemory(t, nil)
	reportSteps(t, 2)
	resetRogue(t)
	act(t, "bob", "PUT", "status", undoneTask)
	reportSteps(t, 5)
	typeIn(t, "", "moved from status, which is left\n.*Reverted 0 shards[^:]*$", spoilDoc(t, undoneTask, "0")...)
	expectShards(t, map[string]string{"doc": "Book the hall"})
}

const beyondReach = `status before the record of commits begins; to undo it, go back to version \d+\n.*Reverted 0 shards.*error: .*readgate revert SHARD VERSION`

func TestARevertKeepsTextWhoseCutIsNeitherListedNorOnRecord(t *testing.T) {
	for method, rest := range map[string]string{"PUT": "Nothing", "DELETE": ""} {
		t.Run(method, func(t *testing.T) {
			serveInMemory(t, nil)
			act(t, "bob", "PUT", "status", undoneTask)
			cut := act(t, "rogue", method, "status", rest)
			reportSteps(t, 5)
			typeIn(t, "", beyondReach, spoilDoc(t, undoneTask, cut)...)
			expectShards(t, map[string]string{"doc": "Book the hall"})
		})
	}
}

func TestARevertFailsIfItLeavesAShardForWantOfAVersion(t *testing.T) {
	serveInMemory(t, func(c *node.Config) { c.HistoryBytes = 1 })
	act(t, "bob", "PUT", "status", undoneTask)
	act(t, "rogue", "PUT", "status", "Nothing")
	awaitTrim(t, "status")
	since := act(t, "ann", "PUT", "mark", "")
	commitAs(t, "rogue", `{"shard": "new", "content": "spam"}`, "status")
	typeIn(t, "", "no longer kept; to undo it, delete it\n.*error: .*readgate rm", "revert", "--session", "rogue", "--since", since)
}

func TestAWholeHistoryThatIsOlderThanTheRecordHoldsNothing(t *testing.T) {
	serveInMemory(t, nil)
	revert := spoilDoc(t, "buy cheap pills", reportSteps(t, 2))
	said := typeIn(t, "", "Reverted 1 shard|"+beyondReach, revert...)
	knownbug.Open(t, "revert-takes-kept-history-for-trimmed", strings.Contains(said, "Reverted 1 shard"), "the revert said: %s", said)
}

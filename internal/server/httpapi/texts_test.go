package httpapi_test

// The text that a client is shown, the one that it sends and the one that is stored may differ. These tests hold each front to that.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/verify/knownbug"
)

const (
	bobsShards = "/s/bob/v1/shards/"
	fromCLI    = "User-Agent: aws-cli/1.45.11 md/Botocore#1.43.11"
	fromRclone = "User-Agent: rclone/v1.60.1"
)

// teamKinds has, for each kind, a first text, ann's change of it, bob's, and bob's next one.
var teamKinds = map[string]struct {
	first            string
	anns, bobs, next [2]string
}{
	"list":       {"- a\n- b\n", [2]string{"- a", "- ann"}, [2]string{"- b", "- bob"}, [2]string{"- bob", "- done"}},
	"log":        {"one\n", [2]string{"one\n", "one\nann\n"}, [2]string{"one\n", "one\nbob\n"}, [2]string{"bob\n", "bob\nmore\n"}},
	"sections":   {"## A\nx\n## B\ny\n", [2]string{"x", "ann"}, [2]string{"y", "bob"}, [2]string{"bob", "done"}},
	"numbers:1%": {`{"a": 9000, "b": 8000}`, [2]string{"9000", "8999"}, [2]string{"8000", "7999"}, [2]string{"7999", "7998"}},
}

func changed(text string, change [2]string) string {
	return strings.Replace(text, change[0], change[1], 1)
}

// Bob's session is shared. One of its agents has merged, and another then fetches the result.
func TestThePositionOfAMergeNeverLetsItsOwnTextOverwriteTheResult(t *testing.T) {
	t.Run("scope session", func(t *testing.T) { writeFromASentText(t, "session") })
	t.Run("scope commit", func(t *testing.T) { writeFromASentText(t, "commit") })
}

func writeFromASentText(t *testing.T, scope string) {
	for kind, k := range teamKinds {
		t.Run(kind, func(t *testing.T) {
			s := serveWith(t, cluster.Choices{cluster.Merge: "team/=" + kind, cluster.ReadScope: scope})
			const anns, bobs = annsShards + "team/a", bobsShards + "team/a"
			s.do("PUT", anns, k.first).ok()
			s.do("GET", anns, "").ok()
			s.do("GET", bobs, "").ok()
			s.do("PUT", anns, changed(k.first, k.anns)).ok()
			sent := changed(k.first, k.bobs)
			merge := s.do("PUT", bobs, sent).ok()
			equal(t, "the tag of a text that was not stored", merge.header.Get("ETag"), "")
			result, tag := s.do("GET", bobs, "").ok().body, `"`+merge.version()+`"`
			if scope == "session" {
				equal(t, "the answer to that tag", s.do("GET", bobs, "", "If-None-Match: "+tag).ok().body, result)
			}

			p := s.do("PUT", bobs, changed(sent, k.next), "If-Match: "+tag).want(409, api.UnreadTarget).problem
			equal(t, p.NotMerged, strings.Contains(p.NotMerged, "the text that you last sent"), true)
			s.call(1, "write", fmt.Sprintf(`{"shard": "team/a", "content": %q, "version": %s}`, changed(sent, k.next), merge.version()), api.UnreadTarget)
			s.do("PUT", bobs, changed(sent, k.next)).want(409, api.UnreadTarget)
			equal(t, "the shard", s.do("GET", bobs, "").ok().body, result)
			s.do("PUT", bobs, changed(result, k.next), "If-Match: "+tag).ok()
		})
	}
}

func TestInScopeCommitASentTextIsNotMergedAsIfItWereTheResult(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "team/=list", cluster.ReadScope: "commit"})
	const anns, bobs = annsShards + "team/a", bobsShards + "team/a"
	change := func(path, old, updated string) answer {
		return s.do("PUT", path, strings.Replace(s.do("GET", path, "").body, old, updated, 1))
	}
	s.do("PUT", anns, "- a\n- b\n- c\n").ok()
	s.do("GET", bobs, "").ok()
	change(anns, "- a", "- a, ann").ok()
	s.do("PUT", bobs, "- a\n- b, bob\n- c\n").ok()
	s.do("GET", bobs, "").ok()
	change(anns, "- c", "- c, ann").ok()
	s.do("PUT", bobs, "- a\n- b, done\n- c\n").want(409, api.StaleRead)
	change(bobs, "bob", "done").ok()
	change(bobs, "done", "checked").ok()
}

func TestAnAgentThatChangesOnlyWhatItsMergeBroughtGetsThroughWithOneMoreFetch(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "team/=list"})
	const anns, bobs = annsShards + "team/a", bobsShards + "team/a"
	s.do("PUT", anns, "- a\n- b\n").ok()
	s.do("GET", bobs, "").ok()
	s.do("PUT", anns, "- ann\n- b\n").ok()
	s.do("PUT", bobs, "- a\n- bob\n").ok()
	s.do("GET", bobs, "").ok()
	s.do("PUT", bobs, "- cancelled\n- bob\n").want(409, api.UnreadTarget)
	s.do("GET", bobs, "").ok()
	s.do("PUT", bobs, "- cancelled\n- bob\n").ok()
}

func TestNoDiffStartsFromTheResultOfTheSessionsOwnMerge(t *testing.T) {
	s := serveDeclared(t)
	first := s.do("PUT", annsLog, "one\n").ok().version()
	s.do("GET", bobsLog, "").ok()
	s.do("PUT", annsLog, "one\nann\n").ok()
	merged := s.do("PUT", bobsLog, "one\nbob\n").ok().version()
	equal(t, "the diff from the base", s.do("GET", "/s/bob/v1/diffs/team/log?from="+first, "").ok().body, "one\nann\nbob\n")
	s.do("PUT", annsLog, "one\nann\nlater\n").ok()
	equal(t, "the diff from the merge", s.do("GET", "/s/bob/v1/diffs/team/log?from="+merged, "").ok().body, "one\nann\nbob\nlater\n")
}

func TestAPutThatLeavesOutMostOfAnUnmovedShardNeedsAnotherFetch(t *testing.T) {
	const entries = "- a\n- b\n- c\n- d\n- e\n- f\n"
	s := serveWith(t, cluster.Choices{cluster.Merge: "list/=list\nlog/=log\nfew/=list", cluster.MergeDrops: "few/=5"})
	for i, c := range []struct {
		folder, sent string
		slip         bool
	}{
		{"list/", "# All\n- a\n- (rest unchanged)\n", true},
		{"list/", "- [x] a\n- (rest unchanged)\n", true},
		{"list/", "- check a and b\n", true},
		{"list/", "# All\n", true},
		{"list/", "\n", true},
		{"log/", "- g\n", true},
		{"list/", "# All\n- a\n- b\n- c\n", false},
		{"list/", "The board has moved.\n", false},
		{"few/", "# All\n- a\n", false},
	} {
		shard := fmt.Sprint(c.folder, i)
		s.do("PUT", fmt.Sprintf("/s/owner%d/v1/shards/%s", i, shard), "# All\n"+entries).ok()
		s.do("GET", bobsShards+shard, "").ok()
		if c.slip {
			s.do("PUT", bobsShards+shard, c.sent).want(409, api.UnreadTarget)
			s.do("PUT", bobsShards+shard, c.sent).want(409, api.UnreadTarget)
			equal(t, shard, s.do("GET", bobsShards+shard, "").ok().body, "# All\n"+entries)
		}
		s.do("PUT", bobsShards+shard, c.sent).ok()
	}
}

func TestATrimOfABusyShardPassesAfterAnotherFetch(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "log=log"})
	s.do("PUT", "/s/ann/v1/shards/log", "a\nb\nc\nd\ne\nf\n").ok()
	s.do("GET", bobsShards+"log", "").ok()
	s.do("PUT", bobsShards+"log", "f\n").want(409, api.UnreadTarget)
	s.do("PUT", "/s/ann/v1/shards/log", "a\nb\nc\nd\ne\nf\ng\n").ok()
	s.do("GET", bobsShards+"log", "").ok()
	s.do("PUT", bobsShards+"log", "f\ng\n").ok()
}

func TestATrimPassesThoughItsSessionIsResetBeforeEachAttempt(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "log=log"})
	s.do("PUT", annsShards+"log", "a\nb\nc\nd\ne\nf\n").ok()
	passed := false
	for i := 0; i < 5 && !passed; i++ {
		s.do("DELETE", "/s/bob/v1/session", "")
		s.do("GET", bobsShards+"log", "").ok()
		passed = s.do("PUT", bobsShards+"log", "f\n").status == 200
	}
	knownbug.Open(t, "trim-never-passes-beside-other-work", passed, "five attempts were refused")
}

// Each shard starts with the entries a to f. "+g" has ann add one, "-a" has her remove one, and "get" is bob's fetch. Any other step is his PUT and its answer.
func TestOnlyAnOmissionThatIsMeantPassesOnABusyShard(t *testing.T) {
	for name, steps := range map[string]string{
		"a trim":                        "get, f unread_target, +g, get, fg ok",
		"each trim":                     "get, f unread_target, +g, get, fg ok, +h, +i, +j, get, j unread_target, +k, get, jk ok",
		"a trim that loses races":       "get, f unread_target, +g, get, +h, fg stale_read, get, +i, gh stale_read, +j, get, ij ok",
		"the same text each time":       "get, a unread_target, +g, get, a unread_target, +h, get, a ok",
		"no text":                       "get, _ unread_target, +g, get, _ unread_target, +h, get, +i, _ stale_read, get, _ ok",
		"no fetch":                      "get, f unread_target, f unread_target, f unread_target, +g, get, f unread_target, fg unread_target",
		"another trim of the old text":  "get, f unread_target, +g, get, ef unread_target",
		"the old trim, which is nearer": "get, f unread_target, -a, -b, +g, get, f unread_target",
		"a change after the fetch":      "get, f unread_target, +g, get, f unread_target, +h, get, +i, f stale_read, f stale_read",
		"only lost races":               "get, +g, f stale_read, get, +h, fg stale_read, get, gh unread_target",
		"a slip after a mended one":     "get, f unread_target, +g, get, abcdefgx ok, +h, get, h unread_target",
		"a slip after another PUT":      "get, f unread_target, +g, get, -a, bcdefgx stale_read, +h, get, h unread_target",
		"a slip after a later fetch":    "get, f unread_target, +g, get, +h, get, gh stale_read, +i, get, hi unread_target",
	} {
		for _, kind := range []string{"log", "list"} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				playOmissions(t, serveWith(t, cluster.Choices{cluster.Merge: "doc=" + kind}), steps)
			})
		}
	}
}

func playOmissions(t *testing.T, s *site, steps string) {
	text := func(entries string) (text string) {
		for _, entry := range strings.Trim(entries, "_") {
			text += fmt.Sprintf("- task %c\n", entry)
		}
		return text
	}
	s.do("PUT", annsShards+"doc", text("abcdef")).ok()
	for i, step := range strings.Split(steps, ", ") {
		anns := fmt.Sprintf("/s/ann%d/v1/shards/doc", i)
		switch entries, want, _ := strings.Cut(step, " "); {
		case step == "get":
			s.do("GET", bobsShards+"doc", "").ok()
		case step[0] == '+':
			s.do("PUT", anns, s.do("GET", anns, "").ok().body+text(step[1:])).ok()
		case step[0] == '-':
			s.do("PUT", anns, strings.Replace(s.do("GET", anns, "").ok().body, text(step[1:]), "", 1)).ok()
		default:
			equal(t, fmt.Sprintf("step %d, %q,", i+1, step), cmp.Or(string(s.do("PUT", bobsShards+"doc", text(entries)).problem.Code), "ok"), want)
		}
	}
}

func TestAMergedUploadGetsATagThatNamesNoVersion(t *testing.T) {
	s := serveDeclared(t)
	s.check = nil
	ann, bob := (&s3Site{s}).as("ann", "none"), (&s3Site{s}).as("bob", "none")
	ann.do("PUT", "/team/log", "one\n").ok()
	bob.do("GET", "/team/log", "").ok()
	ann.do("PUT", "/team/log", "one\nann\n").ok()
	tag := bob.do("PUT", "/team/log", "one\nbob\n").ok().header.Get("ETag")
	equal(t, "the tag "+tag, tag != "" && tag != ann.do("GET", "/team/log", "").ok().header.Get("ETag"), true)
	bob.do("PUT", "/team/log", "one\nbob\nmore\n", "If-Match: "+tag).is(412, "PreconditionFailed")
}

func TestRclonesUploadIsStoredAsItIsOrNotAtAll(t *testing.T) {
	for _, header := range []string{fromRclone, "X-Amz-Meta-Mtime: 1799570000.5"} {
		s := serveDeclared(t)
		s.check = nil
		bob := (&s3Site{s}).as("bob", "none")
		s.do("PUT", annsShards+"team/board", "- [ ] a\n- [ ] b\n").ok()
		s.do("GET", annsShards+"team/board", "").ok()
		bob.do("PUT", "/team/board", strings.Replace(s.do("GET", bobsShards+"team/board", "").ok().body, "[ ]", "[bob]", 1), header).is(422, "EditMismatch")
		bob.do("PUT", "/team/plan", "readgate-receipt: abc\nfly\n", header).is(400, "InvalidRequest")

		s.do("PUT", annsLog, "one\n").ok()
		s.do("GET", bobsLog, "").ok()
		s.do("PUT", annsLog, "one\nann\n").ok()
		bob.do("PUT", "/team/log", "one\nbob\n", header).is(409, "StaleRead")
	}
}

func TestRealRcloneNeitherMergesNorDeletesADeclaredShard(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, file := startRclone(t), serveDeclared(t), filepath.Join(t.TempDir(), "file")
	s.check = nil
	upload := func(shard, text string) string {
		equal(t, "the error of writing", os.WriteFile(file, []byte(text), 0o600), nil)
		return run(s3Call{Endpoint: s.url, Session: "bob", Secret: "none"}, "copyto", file, "gate:"+shard)
	}
	const board = "- [ ] a\n- [ ] b\n"
	s.do("PUT", annsShards+"team/board", board).ok()
	s.do("GET", annsShards+"team/board", "").ok()
	said := upload("team/board", strings.Replace(s.do("GET", bobsShards+"team/board", "").ok().body, "[ ]", "[bob]", 1))
	equal(t, said, strings.Contains(said, "on offer to another"), true)
	equal(t, "the board", s.do("GET", annsShards+"team/board", "", "Range: bytes=1-").ok().body, board)

	s.do("PUT", annsLog, "one\n").ok()
	s.do("GET", bobsLog, "").ok()
	s.do("PUT", annsLog, "one\nann\n").ok()
	said = upload("team/log", "one\nbob\n")
	equal(t, said, strings.Contains(said, "StaleRead"), true)
	equal(t, "the log", s.do("GET", annsLog, "").ok().body, "one\nann\n")
}

func TestAClientThatUploadsFilesIsToldToDownloadAndNotShownChanges(t *testing.T) {
	for agent, shown := range map[string]bool{
		fromSDK + " m/D,Z,b": true, fromCLI: false, fromSDK + " m/D,G,Z": false, "User-Agent: aws-sdk-java/2.30 ft/s3-transfer": false,
	} {
		s := serveDeclared(t)
		s.check = nil
		s.outdate("travel: 900\n", "travel: 300\n")
		rejection := (&s3Site{s}).as("bob", "none").do("PUT", "/team/plan", "fly\n", agent)
		rejection.is(409, "StaleRead")
		equal(t, agent+" is given a receipt", strings.Contains(rejection.body, api.ReceiptLine), shown)
	}
}

func TestNoReceiptIsStored(t *testing.T) {
	s := serveDeclared(t)
	commit := func(write string) answer { return s.do("POST", "/s/bob/v1/commits", `{"writes": [`+write+`]}`) }
	s.outdate("travel: 900\n", "travel: 300\n")
	p := commit(`{"shard": "plan", "content": "fly\n"}`).want(409, api.StaleRead).problem
	equal(t, p.Detail, strings.Contains(p.Detail, "first line"), false)
	line := api.ReceiptLine + " " + p.Receipt
	commit(`{"shard": "plan", "content": "` + line + `\ntrain\n"}`).ok()
	commit(`{"shard": "plan", "append": "` + line + `\nbus\n"}`).ok()
	equal(t, "the plan", s.do("GET", bobsShards+"plan", "").ok().body, "train\nbus\n")
	s.do("PUT", bobsShards+"plan", line+"\nreadgate-receipt: older\nwalk\n").ok()
	equal(t, "the plan", s.do("GET", bobsShards+"plan", "").ok().body, "walk\n")
}

func TestTheHeadingOfADealtOrMergedReadIsNotStored(t *testing.T) {
	s := serveDeclared(t)
	s.do("PUT", annsShards+"team/board", "- [ ] a\n- [ ] b\n").ok()
	shown, _ := json.Marshal(s.call(1, "read", `{"shard": "team/board"}`, ""))
	s.call(2, "write", `{"shard": "copy", "content": `+string(shown)+`}`, api.BadRequest)
	s.do("PUT", annsShards+"team/board", "- [ann] a\n- [ ] b\n").ok()
	s.do("PUT", bobsShards+"team/board", "- [ ] a\n- [bob] b\n").ok()
	s.call(3, "write", `{"shard": "copy", "content": `+string(shown)+`}`, api.BadRequest)
}

func TestTextThatOnlyLooksLikeAnOfferIsStored(t *testing.T) {
	s := serveDeclared(t)
	const anns, bobs = annsShards + "team/board", bobsShards + "team/board"
	const board = "- [ ] Compare the [offered rates](rates.md)\n- [ ] Sell at [offered 1500]\n"
	s.do("PUT", "/s/owner/v1/shards/team/board", board).ok()
	s.do("GET", anns, "").ok()
	shown := s.do("GET", bobs, "").ok().body
	equal(t, shown, regexp.MustCompile(`^- \[offered \w{4}\] Compare`).MatchString(shown), true)
	s.do("PUT", bobs, strings.Replace(shown, "[ ]", "[offered bob]", 1)).want(422, readgate.EditMismatch)
	s.do("PUT", bobs, strings.Replace(shown, "[ ]", "[bob]", 1)+"- [x] Read the [offered terms](terms.md)\n").ok()
	s.do("PUT", anns, strings.Replace(board, "[ ]", "[ann]", 1)).ok()
	equal(t, "the board", s.do("GET", anns, "").ok().body,
		"- [ann] Compare the [offered rates](rates.md)\n- [bob] Sell at [offered 1500]\n- [x] Read the [offered terms](terms.md)\n")
}

func TestAReadThatShowedNoTextDoesNotStopASpend(t *testing.T) {
	for name, c := range map[string]struct {
		method, path, header string
		merges               bool
	}{
		"a HEAD":    {"HEAD", "/team/budget", fromSDK, true},
		"a listing": {"GET", "/team?list-type=2", fromSDK, true},
		"a range":   {"GET", "/team/budget", "Range: bytes=2-11", false},
	} {
		s := serveWith(t, cluster.Choices{cluster.Merge: "team/=numbers:1%"})
		ann, bob := (&s3Site{s}).as("ann", "none"), (&s3Site{s}).as("bob", "none")
		ann.do("PUT", "/team/budget", `{"n": 900000}`).ok()
		bob.do("GET", "/team/budget", "").ok()
		ann.do("PUT", "/team/budget", `{"n": 899993}`).ok()
		bob.do(c.method, c.path, "", c.header)
		equal(t, "a spend after "+name, bob.do("PUT", "/team/budget", `{"n": 899900}`).status == 200, c.merges)
	}
}

func TestAPageOfTheFeedDoesNotStopASpend(t *testing.T) {
	for _, ranged := range []bool{false, true} {
		s := serveWith(t, cluster.Choices{cluster.Merge: "team/=numbers:1%"})
		const anns, bobs = annsShards + "team/budget", bobsShards + "team/budget"
		s.do("PUT", bobsShards+"plan", "spend").ok()
		s.do("PUT", anns, `{"n": 900000}`).ok()
		s.do("GET", bobs, "").ok()
		if s.do("PUT", anns, `{"n": 899993}`).ok(); ranged {
			s.do("GET", bobs, "", "Range: bytes=2-").ok()
		}
		s.do("GET", "/s/bob/v1/changes?prefix=team/", "").ok()
		equal(t, fmt.Sprint("a spend passes, with a range: ", ranged), s.do("PUT", bobs, `{"n": 899900}`).status == 200, !ranged)
	}
}

package httpapi_test

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// serveDeclared serves a node that shows changes, and has a log and a dealt list. Package node tests the rules themselves.
func serveDeclared(t *testing.T) *site {
	n := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) {
		*s, _ = s.With(cluster.Choices{cluster.Merge: "team/log=log\nteam/board=list", cluster.Deal: "team/board=[ ]=>[offered *]", cluster.ShowChanges: "true"})
	}}).Nodes[0]
	s := serve(t, httpapi.Config{Gateway: n.Gateway(), Timeout: time.Minute})
	s.check = conformTo(s.openAPI())
	return s
}

const annsLog, bobsLog = annsShards + "team/log", "/s/bob/v1/shards/team/log"

func TestAMergeAndItsRefusalAreToldOverHTTP(t *testing.T) {
	s := serveDeclared(t)
	s.do("PUT", annsLog, "one\n", "Content-Type: text/markdown").ok()
	s.do("GET", bobsLog, "").ok()
	s.do("PUT", annsLog, "one\nann\n").ok()
	a := s.do("PUT", bobsLog, "one\nbob\n", "Idempotency-Key: 1", "Content-Type: text/plain; charset=latin1").ok()
	equal(t, "merged", fmt.Sprint(decode[api.Accepted](a).Merged), "[team/log]")
	equal(t, "replay", s.do("PUT", bobsLog, "one\nbob\n", "Idempotency-Key: 1", "Content-Type: text/plain; charset=latin1").ok().body, a.body)

	p := s.do("PUT", bobsLog, "(rest unchanged)\nmore\n").want(409, api.StaleRead).problem
	equal(t, p.NotMerged, strings.Contains(p.NotMerged, "only add lines"), true)
	equal(t, "what is shown", *p.Changes[0].Content, "one\nann\nbob\n")
	s.do("PUT", annsLog, "one\nann\nann again\n").ok()
	s.do("PUT", bobsLog, "readgate-receipt: "+p.Receipt+"\none\nann\nbob\nmore\n").ok()
	got := s.do("GET", bobsLog, "", "If-None-Match: "+a.header.Get("ETag")).ok()
	equal(t, "log", got.body, "one\nann\nbob\nann again\nmore\n")
	equal(t, "type", got.header.Get("Content-Type"), "text/markdown")
}

func TestAModelsMergeMayNameItsBase(t *testing.T) {
	s := serveDeclared(t)
	base := s.do("PUT", annsLog, "one\n").ok().version()
	s.call(1, "read", `{"shard": "team/log"}`, "")
	s.do("PUT", annsLog, "one\nann\n").ok()
	write := func(content, version string) string {
		return fmt.Sprintf(`{"shard": "team/log", "content": %q, "version": %s}`, content, version)
	}
	var accepted api.Accepted
	equal(t, "error", json.Unmarshal([]byte(s.call(2, "write", write("one\nbob\n", base), "")), &accepted), nil)
	equal(t, "merged", len(accepted.Merged), 1)
	s.call(3, "write", write("one\nbob\nmore\n", fmt.Sprint(accepted.Position)), "")
	s.call(4, "write", write("one\nbob\nmore\nanother's\n", base), api.StaleRead)
	equal(t, "log", s.do("GET", annsLog, "").ok().body, "one\nann\nbob\nmore\n")
}

func TestAMergeOverS3(t *testing.T) {
	s := serveDeclared(t)
	s.check = nil
	ann, bob := (&s3Site{s}).as("ann", "none"), (&s3Site{s}).as("bob", "none")
	ann.do("PUT", "/team/log", "one\n").ok()
	bob.do("GET", "/team/log", "").ok()
	ann.do("PUT", "/team/log", "one\nann\n").ok()
	bob.do("PUT", "/team/log", "one\nbob\n").ok()
	refused := bob.do("PUT", "/team/log", "other\n")
	refused.is(409, "StaleRead")
	equal(t, refused.body, strings.Contains(refused.body, "could not be merged"), true)
	equal(t, "log", ann.do("GET", "/team/log", "").ok().body, "one\nann\nbob\n")
}

func TestAReceiptMayBeTheFirstLineOfABody(t *testing.T) {
	s := serveDeclared(t)
	const plan = "/s/bob/v1/shards/plan"
	s.outdate("travel: 900\n", "travel: 300\n")
	p := s.do("PUT", plan, "fly\n").want(409, api.StaleRead).problem
	line := regexp.MustCompile(`readgate-receipt: \w+$`).FindString(p.Detail)
	equal(t, "the quoted line", line, "readgate-receipt: "+p.Receipt)
	s.do("PUT", plan, "fly, at 12:01\n").want(409, api.StaleRead)
	s.do("PUT", plan, line+"x\ntrain\n").want(400, api.BadRequest)
	s.do("PUT", plan, line+"\ntrain\n", "Rejection-Receipt: other").want(400, api.BadRequest)
	for sent, stored := range map[string]string{line + "\ntrain\n": "train\n", "\ufeff" + strings.ToUpper(line) + " \r\nbus\r\n": "\ufeffbus\r\n", "walk\n" + line: "walk\n" + line} {
		s.do("PUT", plan, line+"\n").ok()
		s.do("PUT", plan, sent).ok()
		equal(t, "plan", s.do("GET", plan, "").ok().body, stored)
	}

	plain := serveNode(t, httpapi.Config{})
	plain.do("PUT", plan, line+"\ntrain\n").ok()
	equal(t, "without --show-changes", plain.do("GET", plan, "").ok().body, line+"\ntrain\n")
}

func TestEachReaderOfADealtListIsOfferedAnotherEntry(t *testing.T) {
	s := serveDeclared(t)
	const board = "- [ ] a\r\n- [ ] b\n- [ ] c\r\n"
	path := func(agent string) string { return "/s/" + agent + "/v1/shards/team/board" }
	s.do("PUT", path("owner"), board).ok()
	shown := map[string]string{}
	for marks, agent := range []string{"ann", "bob", "cat", "dan"} { // for dan all are on offer, so none is marked
		shown[agent] = s.do("GET", path(agent), "").ok().body
		equal(t, agent+"'s marks", strings.Count(shown[agent], "[offered "), marks%3)
	}
	again := s.do("GET", path("bob"), "", "If-None-Match: "+s.do("HEAD", path("bob"), "").header.Get("ETag")).ok()
	equal(t, "bob's marks, once cat has an offer too", strings.Count(again.body, "[offered "), 2)
	claim := func(agent, mark string) answer {
		return s.do("PUT", path(agent), strings.Replace(shown[agent], "[ ]", mark, 1))
	}
	claim("cat", regexp.MustCompile(`\[offered \w+\]`).FindString(shown["cat"])).want(422, readgate.EditMismatch)
	claim("cat", "[cat]").ok()
	claim("bob", "[offered bob]").want(422, readgate.EditMismatch)
	claim("bob", "[bob]").ok()
	claim("dan", "[dan]").ok() // an offer reserves nothing
	p := claim("ann", "[ann]").want(409, api.StaleRead).problem
	equal(t, "board", *p.Changes[0].Content, "- [dan] a\r\n- [bob] b\r\n- [cat] c\r\n")
}

const fromSDK = "User-Agent: Boto3/1.43.11 md/Botocore#1.43.11"

func TestOffersAreShownByMCP(t *testing.T) {
	s := serveDeclared(t)
	const anns = annsShards + "team/board"
	s.do("PUT", anns, "- [ ] a\n- [ ] b\n").ok()
	s.do("GET", anns, "").ok()
	mark := ""
	for i, call := range [][2]string{{"read_many", `{"shards": ["team/board"]}`}, {"read", `{"shard": "team/board", "since": 1}`}, {"read", `{"shard": "team/board"}`}} {
		mark = regexp.MustCompile(`\[offered \w+\]`).FindString(s.call(i, call[0], call[1], ""))
		equal(t, call[1]+" shows a mark", mark != "", true)
	}
	edit := func(old, updated string) string {
		return fmt.Sprintf(`{"shard": "team/board", "edits": [{"old": %q, "new": %q}]}`, old, updated)
	}
	s.call(3, "edit", edit("[ ] b", mark+" b"), readgate.EditMismatch)
	s.call(4, "edit", edit(mark+" a\n- [ ] b", mark+" a\n- [bob] b"), "")
	equal(t, "board", s.do("GET", anns, "").ok().body, "- [ ] a\n- [bob] b\n")
}

func TestAReceiptMayBeTheFirstLineOfAToolsContent(t *testing.T) {
	s := serveDeclared(t)
	s.outdate("travel: 900\n", "travel: 300\n")
	var p api.Problem
	equal(t, "error", json.Unmarshal([]byte(s.call(1, "write", `{"shard": "plan", "content": "fly"}`, api.StaleRead)), &p), nil)
	s.call(2, "write", `{"shard": "plan", "content": "readgate-receipt: `+p.Receipt+`\ntrain", "receipt": "other"}`, api.BadRequest)
	s.call(3, "write", `{"shard": "plan", "content": "readgate-receipt: `+p.Receipt+`\ntrain"}`, "")
	equal(t, "plan", s.do("GET", annsShards+"plan", "").ok().body, "train")
}

func TestAnSDKIsShownOffersAndChangesAndOtherS3ClientsAreNot(t *testing.T) {
	s := serveDeclared(t)
	s.check = nil
	const path, board = "/team/board", "- [ ] a\n- [ ] b & c\n- [ ] d\n"
	as := func(agent string) signer { return (&s3Site{s}).as(agent, "none") }
	as("ann").do("PUT", path, board, fromSDK).ok()
	as("ann").do("GET", path, "", fromSDK).ok()
	for _, headers := range [][]string{{}, {"User-Agent: MinIO (linux; amd64) minio-go/v7"}, {"User-Agent: aws-cli/2.1 md/command#s3.sync"}, {fromSDK, "Range: bytes=0-99"}} {
		equal(t, fmt.Sprint(headers), as("cat").do("GET", path, "", headers...).body, board)
	}
	shown := as("bob").do("GET", path, "", fromSDK).ok().body
	equal(t, shown, strings.Count(shown, "[offered "), 1)
	as("ann").do("PUT", path, strings.Replace(board, "[ ] b", "[ann] b", 1), fromSDK).ok()

	as("cat").do("PUT", path, "- [cat] all\n").is(409, "StaleRead")
	var refusal struct{ Message string }
	equal(t, "error", xml.Unmarshal([]byte(as("bob").do("PUT", path, strings.Replace(shown, "[ ]", "[bob]", 1), fromSDK).body), &refusal), nil)
	found := regexp.MustCompile(`(?s)'s3://team/board' is now:\n(.*)\n=== .*(readgate-receipt: \w+)$`).FindStringSubmatch(refusal.Message)
	if found == nil {
		t.Fatal(refusal.Message)
	}
	as("bob").do("PUT", path, found[2]+"\n"+strings.Replace(found[1], "[ ]", "[bob]", 1), fromSDK).ok()
	equal(t, "board", as("cat").do("GET", path, "").body, "- [bob] a\n- [ann] b & c\n- [ ] d\n")
}

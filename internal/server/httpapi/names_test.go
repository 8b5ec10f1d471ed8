package httpapi_test

import (
	"errors"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

func TestATokenIsNoName(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	secret := s.issue(`"write": [""], "reset": true`).Secret
	own := "Authorization: Bearer " + secret
	refused := func(a answer) {
		t.Helper()
		if a.status != 400 || !strings.Contains(a.body, "a token") || strings.Contains(a.body, secret) {
			t.Errorf("got %d %s", a.status, a.body)
		}
	}
	for _, name := range []string{secret, "task-" + secret + "-1", "root"} {
		refused(s.as(name, secret).do("PUT", "/team/a", "").answer)
		refused(s.do("PUT", "/s/"+name+"/v1/shards/a", "", own))
		refused(s.do("GET", "/v1/shards/a", "", basic(name, secret)))
	}
	for _, path := range []string{"shards/", "shards?prefix=", "changes?prefix=", "search?text=a&prefix="} {
		refused(s.do("GET", "/s/ann/v1/"+path+secret+map[bool]string{true: "/"}[path != "shards/"], "", own))
	}
	refused(s.do("PUT", "/s/ann/v1/shards/keys/"+secret, "", own))
	refused(s.do("POST", "/s/ann/v1/takes", `{"from": "open/", "to": "`+secret+`/"}`, own, "Idempotency-Key: 1"))
	refused(s.do("POST", "/s/ann/v1/session/fork", `{"from": "`+secret+`"}`, own))
	refused(s.do("PUT", operator.ShardPath+"?name="+secret, "", asAdmin))
	refused(s.do("POST", "/v1/admin/epochs", `{"holders": ["`+secret+`"]}`, asAdmin))
	for _, grant := range []string{`"holder": "%", "admin": true`, `"holder": "a", "admin": true, "session": "%"`, `"holder": "a", "read": ["%/"]`} {
		refused(s.do("POST", "/v1/admin/tokens", "{"+strings.ReplaceAll(grant, "%", secret)+"}", asAdmin))
	}
}

func TestCredentialsThatNameAnotherSessionAreRefused(t *testing.T) {
	s := serveS3(t, httpapi.Config{Naming: named(byAddress), AllowedHosts: []string{"gate.test"}})
	task := s.as("task-17", "none")
	task.do("GET", "/team/a", "").is(400, "AmbiguousSession", "the access key", "the connection", "AKIAAAAAAAAAAAAAAAAA", "no other agent has")
	task.do("GET", "/s/task-18/team/a", "").is(400, "AmbiguousSession", "the access key")

	task.do("PUT", "/s/task-17/team/a", "").ok()
	s.do("PUT", "/s/task-17/v1/shards/team/a", "").ok()
	s.as("127.0.0.1", "none").do("PUT", "/team/b", "").ok()
	s.as("minioadmin", "none").do("PUT", "/team/b", "").ok()
	s.as("AKIAAAAAAAAAAAAAAAAA", "none").do("PUT", "/team/b", "").ok()
	s.do("PUT", "/v1/shards/team/b", "").ok()
}

func TestAFleetsKeyDoesNotStandInForTheConnection(t *testing.T) {
	for _, naming := range []cluster.Naming{{From: cluster.FromAddress, Networks: "10.0.0.0/8"}, {From: cluster.FromCertificate}} {
		s := serveS3(t, httpapi.Config{Naming: named(naming)})
		s.as("fleet", "none").do("PUT", "/team/a", "").is(400, "NoSession", "/s/{session}")
		s.as("task-17", "none").do("PUT", "/s/task-17/team/a", "").ok()
		s.do("PUT", "/s/task-17/v1/shards/team/a", "").ok()
	}
}

func TestAFleetsUserNameIsIgnoredWhereTheConnectionNamesTheSession(t *testing.T) {
	s := serveS3(t, httpapi.Config{Naming: named(byAddress), AllowedHosts: []string{"gate.test"}})
	for password, session := range map[string]string{"": "127.0.0.1", "root": "admin/127.0.0.1"} {
		s.do("GET", "/v1/shards/a", "", basic("fleet", password)).want(404, api.NotFound)
		s.dial(head("GET http://gate.test/v1/shards/b", basic("fleet", password))).answer().want(404, api.NotFound)
		equal(t, "the reads of "+session, len(decode[operator.Session](s.do("GET", operator.SessionPath+"?name="+session, "").ok()).Reads), 2)
	}
}

func TestANameThatOnlyLooksLikeATokenIsServed(t *testing.T) {
	const name = "org_ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	s.do("POST", "/v1/admin/epochs", `{"holders": ["`+name+`"]}`, asAdmin).ok()
	own := s.bearer(`{"holder": "` + name + `", "write": ["a/", "` + name + `/"]}`)
	s.do("PUT", "/s/"+name+"/v1/shards/a/b", "", own).ok()
	equal(t, "its session in the feed", decode[feedPage](s.do("GET", "/s/ann/v1/changes?prefix=a/", "", own).ok()).Commits[0].Session, name)
	s.do("PUT", "/s/"+name+"/v1/shards/"+name+"/a", "", own).ok()
	s.do("PUT", operator.ShardPath+"?name="+name, "", asAdmin).ok()
	s.do("PATCH", operator.SettingsPath, `{"quota": "`+name+`=500/s"}`, asAdmin).ok()
}

func TestImportsAndSettingsTakeNoTokenAsAName(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired})
	secret := s.issue(`"write": [""]`).Secret
	var batch strings.Builder
	w := archive.NewWriter(&batch, archive.Header{})
	if err := errors.Join(w.Write(&archive.Shard{Name: "keys/" + secret + "A.txt"}), w.End(nil)); err != nil {
		t.Fatal(err)
	}
	answers := []answer{s.do("POST", operator.ImportPath, batch.String(), asAdmin)}
	for _, setting := range []string{`"quota": "%=5/s"`, `"quota": "%/=1GiB"`, `"parts": "%/"`, `"valid": "%/"`, `"session-header": "%"`, `"leader-zone": "%"`} {
		answers = append(answers, s.do("PATCH", operator.SettingsPath, "{"+strings.ReplaceAll(setting, "%", secret)+"}", asAdmin))
	}
	for i, a := range answers {
		if a.status != 400 || !strings.Contains(a.body, "a token") || strings.Contains(a.body, secret) {
			t.Errorf("request %d got %d %.100s", i, a.status, a.body)
		}
	}
}

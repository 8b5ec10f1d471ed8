package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

const epochsPath = "/v1/admin/epochs"

func (s *site) writer(holder string) string {
	return s.issue(access.Grant{Holder: holder, Write: []string{""}})
}

func (s *site) revokeAll() {
	for _, token := range decode[adminapi.TokenList](s.t, s.want("", "-", "GET", "/v1/admin/tokens", "")).Tokens {
		s.want("", "-", "DELETE", "/v1/admin/tokens/"+token.ID, "")
	}
}

func TestAHolderKeepsItsEpochUntilThatIsRetired(t *testing.T) {
	const key = "Idempotency-Key: k"
	s := newSite(t, nodetest.Options{})
	s.want("", "-", "POST", epochsPath, `{"holders": ["team"]}`)
	s.want("", "-", "POST", epochsPath, `{"holders": ["team"]}`) // a repeat
	first, common := s.writer("team"), s.writer("others")
	s.want(readgate.PreconditionFailed, "-", "POST", epochsPath, `{"holders": ["new", "others"]}`)
	s.want(api.BadRequest, "-", "POST", epochsPath, `{"holders": ["a/b"]}`)
	s.want(api.BadRequest, "-", "POST", "/v1/admin/tokens", `{"holder": "team", "reset": true, "epoch": 7}`)
	s.want("", "a", "PUT", "plan", "1", first, key)
	s.want("", "a", "GET", "plan", "", common)
	s.want("", "a", "PUT", "plan", "2", common, key)

	// A later token finds the same reads and keys, though the holder had none in between.
	s.revokeAll()
	second, launcher := s.writer("team"), s.issue(access.Grant{Holder: "team", Read: []string{""}, Reset: true})
	common = s.writer("others")
	s.want(readgate.StaleRead.Code(), "a", "PUT", "plan", "3", second)
	s.want(readgate.KeyReused, "a", "PUT", "plan", "3", second, key)
	for _, asker := range [][]string{nil, {launcher}} {
		equal(t, "its reads", len(decode[operator.Session](t, s.want("", "-", "GET", "/v1/admin/session?name=team/a", "", asker...)).Reads), 1)
	}
	s.want("", "a", "DELETE", "/v1/session", "", launcher)
	s.want("", "a", "GET", "plan", "", second)
	s.want("", "a", "PUT", "plan", "3", second)

	s.want(readgate.PreconditionFailed, "-", "DELETE", epochsPath+"/2", "")
	s.want(readgate.PreconditionFailed, "-", "DELETE", epochsPath+"/1", "", s.issue(access.Grant{Holder: "team", Admin: true}))
	s.want(api.Forbidden, "-", "DELETE", epochsPath+"/1", "", launcher)
	for range 2 {
		s.want("", "-", "DELETE", epochsPath+"/1", "")
	}
	s.want(api.Unauthorized, "a", "GET", "plan", "", second)
	s.want(api.Unauthorized, "a", "DELETE", "/v1/session", "", launcher)
	s.want(readgate.StaleRead.Code(), "a", "PUT", "plan", "4", common)
	next := s.writer("team")
	s.want(readgate.UnreadTarget.Code(), "a", "PUT", "plan", "4", next)
	s.want("", "a", "PUT", "new", "4", next, key)
	equal(t, "the epochs", fmt.Sprint(decode[adminapi.EpochList](t, s.want("", "-", "GET", epochsPath, "")).Epochs), "[{0 true [others] 1} {2 false [team] 1}]")
}

func TestEpochsOutliveARestore(t *testing.T) {
	const key = "Idempotency-Key: k"
	old := newSite(t, nodetest.Options{})
	old.want("", "-", "POST", epochsPath, `{"holders": ["team"]}`)
	team := old.writer("team")
	old.want("", "a", "PUT", "plan", "1", team, key)
	old.want("", "a", "PUT", "mine", "1", key) // the first admin token's session
	old.want("", "-", "DELETE", epochsPath+"/0", "")
	const keySince = "Idempotency-Key: since"
	old.want("", "-", "PUT", operator.ShardPath+"?name=since", "1", keySince)
	file, contents := old.backup()
	equal(t, "the keys", contents.Keys, 2)

	s := foundFor(t, file, nodetest.Options{})
	must(t, s.restore(file))
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want(readgate.KeyExpired, "a", "PUT", "plan", "1", s.writer("team"), key)
	s.want(readgate.KeyExpired, "-", "PUT", operator.ShardPath+"?name=since", "1", keySince)
	s.want("", "a", "PUT", "theirs", "1", s.writer("others"), key)
	// No agent of epoch 0 can go on, but operators can.
	for _, s := range []*site{old, s} {
		s.want(readgate.SessionPruned, "b", "PUT", "more", "1")
		s.want(readgate.SessionPruned, "a", "DELETE", "/v1/session", "")
		first := s.want("", "-", "PUT", operator.ShardPath+"?name=note", "1", key)
		if again := s.want("", "-", "PUT", operator.ShardPath+"?name=note", "1", key); again.body != first.body || !strings.Contains(first.body, "position") {
			t.Errorf("an operator's key gave %s, and then %s", first.body, again.body)
		}
	}
}

func TestNoEpochIsBegunForAHolderThatIsBetweenTokens(t *testing.T) {
	const begin, beginAnyway = `{"holders": ["team"]}`, `{"holders": ["team"], "agents_have_stopped": true}`
	s := newSite(t, nodetest.Options{})
	holders := func() string {
		return fmt.Sprint(decode[adminapi.EpochList](t, s.want("", "-", "GET", epochsPath, "")).Epochs[0].Holders)
	}
	s.writer("team")
	s.writer("others")
	s.revokeAll()
	s.want(readgate.PreconditionFailed, "-", "POST", epochsPath, begin)
	equal(t, "the holders whose agents must stop before a retirement", holders(), "[others team]")
	s.want("", "-", "POST", epochsPath, `{"holders": ["new"]}`)

	s.writer("team")
	s.want(readgate.PreconditionFailed, "-", "POST", epochsPath, beginAnyway) // its token would stay behind
	s.revokeAll()
	s.want("", "-", "POST", epochsPath, beginAnyway)
	equal(t, "the holders", holders(), "[others]")
	s.want("", "-", "DELETE", epochsPath+"/0", "")
	s.want("", "-", "POST", epochsPath, `{"holders": ["others"]}`)
}

func TestAnOperatorFindsASessionInEveryEpoch(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	for _, holder := range []string{"team", "team-b"} {
		token := s.writer(holder)
		s.want("", "a", "PUT", holder+"/0a", "", token)
		s.want("", "b", "PUT", holder+"/0b", "", token)
	}
	s.want("", "-", "DELETE", epochsPath+"/0", "")
	s.want("", "a", "PUT", "team/1a", "", s.issue(access.Grant{Holder: "team", Write: []string{""}, Observe: true}))
	for session, want := range map[string]string{"team/a": "team/0a team/1a ", "team/*": "team/0a team/0b team/1a ", "team%20(epoch%201)/a": "team/1a "} {
		var got string
		for _, c := range decode[operator.Changes](t, s.want("", "-", "GET", operator.ChangesPath+"?session="+session, "")).Commits {
			got += c.Writes[0].Shard + " "
		}
		equal(t, "the changes of "+session, got, want)
	}
	why := decode[operator.Session](t, s.want("", "-", "GET", operator.SessionPath+"?name=team/a", ""))
	equal(t, "whether it is in observe mode", why.Observing, true)
}

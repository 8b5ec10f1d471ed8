package httpapi_test

import (
	"testing"

	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

func TestAnOperatorWithoutATokenFindsASessionOfAnEpoch(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.do("POST", "/v1/admin/epochs", `{"holders": ["planners"]}`).ok()
	s.do("PUT", "/s/a/v1/shards/plan", "", "Authorization: Bearer "+s.issue(`"write": [""]`).Secret).ok()
	equal(t, "its reads", len(decode[operator.Session](s.do("GET", operator.SessionPath+"?name=planners/a", "").ok()).Reads), 1)
	equal(t, "its commits", len(decode[operator.Changes](s.do("GET", operator.ChangesPath+"?session=planners/a", "").ok()).Commits), 1)
}

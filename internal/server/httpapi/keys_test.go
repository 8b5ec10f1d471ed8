package httpapi_test

import (
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const appendPaid = `{"writes": [{"shard": "ledger", "append": "paid "}]}`

func TestAQuotedKeyIsItsBareKeyAndNoOther(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for _, forms := range [][]string{
		{"\"pr\xfcfung-\xe4\"", "pr\xfcfung-\xe4"}, {"\"pr\xfcfung-\xf6\"", "pr\xfcfung-\xf6"},
		{`"aA"`, `aA`}, {`"a\x41"`}, {`"a\\x41"`, `a\x41`}, {`"a\"b"`, `a"b`}, {`"`},
	} {
		for i, key := range forms {
			a := s.do("POST", "/s/bob/v1/commits", appendPaid, "Idempotency-Key: "+key).ok()
			equal(t, key+" is a replay", a.header.Get("Idempotent-Replayed") != "", i > 0)
		}
	}
}

func TestMCPHonoursTheKeyInTheHeader(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const key = "Idempotency-Key: k"
	equal(t, "the retry's outcome", s.call(1, "commit", appendPaid, "", key), lessReplayMark(t, s.call(2, "commit", appendPaid, "", key)))

	// A key among the arguments is the call's own, whatever the header says.
	own := strings.Replace(appendPaid, "{", `{"idempotency_key": "own", `, 1)
	equal(t, "the outcome under its own key", s.call(3, "commit", own, "", key), lessReplayMark(t, s.call(4, "commit", own, "")))

	batch := "[" + toolCall(5, "commit", appendPaid) + "," + toolCall(6, "commit", appendPaid) + "]"
	for _, r := range decode[[]toolResponse](s.postMCP(batch, "Idempotency-Key: for both").ok()) {
		equal(t, "one key for two commits", r.code(), api.BadRequest)
	}
	s.postMCP(toolCall(7, "commit", appendPaid), `Idempotency-Key: ""`).want(400, api.BadRequest)
	equal(t, "content", s.do("GET", "/s/bob/v1/shards/ledger", "").body, "paid paid ")
}

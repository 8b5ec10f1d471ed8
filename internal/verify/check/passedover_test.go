package check_test

import (
	"net/http"
	"testing"

	"readgate"
	"readgate/internal/verify/history"
)

func TestATakeThatPassesOverEveryLineHasReadThoseLines(t *testing.T) {
	board := func(p readgate.Position, content string) op {
		o := put("bob", p, "x")
		o.Writes[0].After, o.Writes[0].Change = history.Sum([]byte(content)), &history.Change{Content: content}
		return o
	}
	take, rejected := put("ann", 0).key("t").fails(http.StatusUnprocessableEntity, "edit_mismatch"), put("ann", 0, "y").stale("x", 1, 2)
	take.Take, rejected.Stale[0].Part = &history.Take{Shard: "x", Old: "null", New: "ann"}, history.Question{Kind: history.Lines, Text: "null"}
	stuck, accepted := board(1, "null null\n"), put("ann", 3, "y")
	for name, c := range map[string]struct {
		script []op
		fine   bool
	}{
		"accepted once another line has changed": {script: []op{stuck, take, board(2, "null null\nmore\n"), accepted}, fine: true},
		"accepted once one of those has":         {script: []op{stuck, take, board(2, "null\n"), accepted}},
		"rejected then":                          {script: []op{stuck, take, board(2, "null\n"), rejected}, fine: true},
		"a fork is accepted while nothing has":   {script: []op{get("cy", "x", 0), stuck, take, copyOf("kid", "ann"), put("kid", 3, "y")}, fine: true},
		"a line with a CR inside is passed over": {script: []op{board(1, "a\rnull\n"), take, board(2, "a\rnull\nmore\n"), accepted}, fine: true},
		"accepted once that line has changed":    {script: []op{board(1, "a\rnull\n"), take, board(2, "b\rnull\n"), accepted}},
		"or one that ends in CRLF":               {script: []op{board(1, "null null\r\n"), take, board(2, "null\r\n"), accepted}},
		"rejected with no take":                  {script: []op{stuck, board(2, "null\n"), rejected}},
		"it would have broken a document":        {script: []op{board(1, "[null,\n1]"), take, board(2, "[null,\n2]"), accepted}},
	} {
		if report := play(readgate.ScopeSession, c.script); report.OK() != c.fine {
			t.Errorf("%s: %v", name, report)
		}
	}
}

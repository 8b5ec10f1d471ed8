package nodetest

import (
	"context"
	"strconv"
	"strings"

	"readgate/internal/base/grep"
	"readgate/internal/gateway"
)

// search makes a request such as "search docs/ text=word". It may also have glob=, names=yes, after= and limit=.
func (r *request) search(ctx context.Context) (answer []string, _ error) {
	query := grep.Query{
		Text: r.options["text"], Glob: r.options["glob"], NamesOnly: r.options["names"] != "",
		Cursor: grep.CursorAfter(r.options["after"]), Limit: must(strconv.Atoi(r.options["limit"])),
	}
	matches, receipts, err := r.gateway.Search(ctx, gateway.SearchRequest{Session: r.session, Search: must(grep.Prepare(strings.Join(r.words[1:], ""), query))})
	if err != nil {
		return nil, err
	}
	for _, m := range matches.Shards {
		for _, line := range m.Lines {
			m.Shard += ":" + line.Text
		}
		answer = append(answer, m.Shard)
	}
	if matches.Next != nil {
		answer = append(answer, "...")
	}
	return orNone(answer), r.deliver(ctx, receipts...)
}

package nodetest

import (
	"context"
	"strconv"
	"strings"

	"readgate/internal/core/record"
	"readgate/internal/gateway"
)

// feed makes a request such as "feed docs/ since=v2 limit=1". Its answer is the shards of each commit.
func (r *request) feed(ctx context.Context) (answer []string, _ error) {
	query := record.Query{Filter: record.Filter{Prefix: strings.Join(r.words[1:], "")}, Limit: must(strconv.Atoi(r.options["limit"]))}
	if since := r.tags("since"); since != nil {
		query.After = since.List[0]
	}
	if err := r.gateway.AwaitTurnToFollow(ctx, r.session, query.Prefix); err != nil {
		return nil, err
	}
	page, err := r.gateway.Commits(ctx, query)
	if err != nil {
		return nil, err
	}
	shown := gateway.ChangesRequest{Session: r.session, Prefix: query.Prefix, After: query.After, Page: page, Complete: !page.More}
	if r.options["waited"] != "" { // a long poll that has waited since its start
		shown.WaitedFrom = query.After
	}
	receipts, err := r.gateway.ReadChanges(ctx, shown)
	if err != nil {
		return nil, err
	}
	for _, c := range page.Commits {
		for _, w := range c.Writes {
			answer = append(answer, w.Shard)
		}
	}
	if page.More {
		answer = append(answer, "...")
	}
	return orNone(answer), r.deliver(ctx, receipts...)
}

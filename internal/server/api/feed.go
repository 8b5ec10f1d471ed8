package api

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
)

// DefaultPageCommits is the number of commits on a page of the feed of changes.
const DefaultPageCommits = 1000

// MayFollow refuses a caller that may not be shown the changes under a prefix.
//
// Only a token that cannot commit may leave out its session. What it is shown is then recorded nowhere.
func (c *Caller) MayFollow(prefix string) *Problem {
	if p := c.HasSession(); p != nil && (c.Grant.Admin || len(c.Grant.Write) > 0) {
		return p
	}
	return c.mayReadFolder(prefix)
}

const staleFeedDetail = `Nothing was written, because %s changed after you read it: for each "feed" under "stale", get /v1/changes with exactly its "prefix", and its "read" as "since", and the next pages until "more" is false, ` +
	`then read again all else that is named there and each shard on those pages, revise your plan, then send a new commit with a new idempotency key, if you use one.`

func (c *Caller) feedLink(of readgate.ShownRead) string {
	prefix := strings.ReplaceAll(url.QueryEscape(of.Name), "+", "%20") // which has only one meaning
	return c.LinkPrefix + "/v1/changes?prefix=" + prefix + "&since=" + strconv.FormatUint(uint64(of.Version), 10) + c.LinkQuery
}

// ShowChanges records a page of the feed, and adds it to out as JSON. It supplies the request's session.
func (c *Caller) ShowChanges(ctx context.Context, request gateway.ChangesRequest, out []byte) ([]byte, *Problem) {
	page := request.Page
	if c.Session != "" {
		request.Session, request.Named, request.Proxied, request.Arrived = c.Session, c.Named, c.Proxied, c.Arrived
		receipts, err := c.Gateway.ReadChanges(ctx, request)
		if err != nil {
			return nil, ProblemOf(err)
		}
		for _, receipt := range receipts {
			c.Delivery.Add(receipt)
		}
	}
	if err := c.Grant.Check(ctx); err != nil {
		c.Withhold()
		return nil, ProblemOf(err)
	}
	out = append(out, `{"commits":[`...)
	for i := range page.Commits {
		if i > 0 {
			out = append(out, ',')
		}
		out = c.appendCommit(out, &page.Commits[i])
	}
	out = strconv.AppendUint(append(out, `],"next":`...), uint64(page.Through), 10)
	return append(strconv.AppendBool(append(out, `,"more":`...), page.More), "}\n"...), nil
}

func (c *Caller) appendCommit(out []byte, commit *record.Commit) []byte {
	out = strconv.AppendUint(append(out, `{"position":`...), uint64(commit.Position), 10)
	out = commit.Time.UTC().AppendFormat(append(out, `,"time":"`...), time.RFC3339Nano)
	out, _ = jsontext.AppendQuote(append(out, `","session":`...), c.Grant.Describe(commit.Session)) // every name is valid text
	out = appendShards(out, `,"shards":[`, commit.Writes, false)
	return append(appendShards(out, `,"deleted":[`, commit.Writes, true), '}')
}

// appendShards adds a list of the shards that were written, unless that would be empty.
func appendShards(out []byte, opening string, writes []record.Write, onlyDeleted bool) []byte {
	start := len(out)
	for _, w := range writes {
		if w.Deleted || !onlyDeleted {
			out, _ = jsontext.AppendQuote(append(out, opening...), w.Shard)
			opening = ","
		}
	}
	if len(out) > start {
		out = append(out, ']')
	}
	return out
}

package api

import (
	"context"
	"strconv"
	"time"

	"github.com/goccy/go-json/jsontext"

	"readgate/internal/core/record"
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

// ShowChanges records a page of the feed for the session, and adds it to out as JSON.
func (c *Caller) ShowChanges(ctx context.Context, page *record.Page, out []byte) ([]byte, *Problem) {
	if c.Session != "" && len(page.Commits) > 0 {
		receipt, err := c.Gateway.ReadChanges(ctx, c.Session, c.Named, page)
		if p := c.took(ctx, receipt, err); p != nil {
			return nil, p
		}
	} else if err := c.Grant.Check(ctx); err != nil {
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

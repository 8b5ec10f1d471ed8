package gateway

// The cluster's rules may say that a shard must stay valid JSON or YAML. That is checked on the content that a write has been composed
// into, so it holds for every kind of write, and the sequencer's check of the base makes it hold at the commit's position.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/base/pure"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/syntax"
)

const (
	// These bound the YAML that is checked, in a shard and in an agent's commit. The parser takes up to 1 KB of memory and 2 µs for each byte.
	maxYAMLBytes, maxYAMLBytesInAll = 256 << 10, 1 << 20
	// These are the costs of a check, in the admission's units of work.
	workPerYAMLByte, jsonBytesPerWork = 16, 4
	// maxRiddenCheck is the most work with which a rider may hold up its convoy: about 3 ms.
	maxRiddenCheck = 256 << 10
)

// format returns the one that the write's result must have. A restore brings back whatever was there.
func (c *commit) format(t *target) cluster.Format {
	if c.judgedBy.Valid == "" || t.Kind == readgate.Delete || readgate.IsSystemShard(t.Shard) || c.CommitRequest.Session == RestoreSession {
		return ""
	}
	return c.judgedBy.Valid.Of(t.Shard)
}

// checkWork returns the cost of checking a write's result. One that is yet to be composed goes by its base.
func (c *commit) checkWork(t *target) int {
	size := len(t.content)
	if t.content == nil && t.changesBase() {
		size = t.base.Size()
	} else if t.content == nil {
		size = len(t.Content)
	}
	switch c.format(t) {
	case cluster.JSON:
		return size / jsonBytesPerWork
	case cluster.YAML:
		return size * workPerYAMLByte
	}
	return 0
}

// checkFormats refuses a composed commit that would leave a shard invalid. A convoy checks the writes that are left to it.
func (c *commit) checkFormats(ctx context.Context) (*readgate.Refusal, error) {
	if c.judgedBy.Valid == "" {
		return nil, nil
	}
	work, yamlBytes := 0, 0
	for _, t := range c.targets {
		if work += c.checkWork(t); c.format(t) != cluster.YAML {
			continue
		}
		if yamlBytes += len(t.content); len(t.content) > maxYAMLBytes || yamlBytes > maxYAMLBytesInAll && !c.Forced {
			return tooLarge("Nothing was written, because %q must be valid YAML, which can be checked for %d bytes in a shard and %d in a commit: split it.", t.Shard, maxYAMLBytes, maxYAMLBytesInAll), nil
		}
	}
	if c.bill.formats = work; work > maxRiddenCheck {
		c.beforeWaiting()
	}
	if err := c.pay(ctx); err != nil {
		return nil, err
	}
	for _, t := range c.targets {
		if t.subject.rides || t.failure != nil {
			continue
		} else if refusal := c.checkFormat(t); refusal != nil || ctx.Err() != nil {
			return t.blame(refusal), ctx.Err()
		}
	}
	return nil, nil
}

// Allows reports whether the cluster's rules let an operator write a document to a shard, as far as this node knows them.
func (g *Gateway) Allows(shard string, doc *readgate.Document) bool {
	format := g.rules().Valid.Of(shard)
	return (format != cluster.YAML || len(doc.Content) <= maxYAMLBytes) && checkFormat(format, shard, doc.ContentType, doc.Content) == nil
}

func (c *commit) checkFormat(t *target) *readgate.Refusal {
	if format := c.format(t); format != "" {
		return checkFormat(format, t.Shard, t.contentType(c.Forced), t.content)
	}
	return nil
}

func checkFormat(format cluster.Format, shard, contentType string, content []byte) *readgate.Refusal {
	if format == "" {
		return nil
	}
	var err error
	if pure.Do(func() { err = checkSyntax(format, contentType, content) }) != nil {
		return pure.ErrPanicked
	}
	//sim:plant invalid-accepted true
	if err == nil {
		return nil
	}
	return &readgate.Refusal{Code: readgate.WrongFormat, Detail: fmt.Sprintf(
		"Nothing was written, because %q must be valid %s, and after this write it would not be (%v): correct the write, and send it again.", shard, strings.ToUpper(string(format)), err)}
}

func checkSyntax(format cluster.Format, contentType string, content []byte) error {
	switch text, isText := charset.Decode(contentType, content); {
	case !isText:
		return errors.New("it is not text in the charset of its type")
	case format == cluster.JSON:
		return syntax.JSON(text)
	default:
		return syntax.YAML(text)
	}
}

package gateway

// The cluster's rules may say that a shard must stay valid JSON or YAML. That is checked on the content that a write has been composed
// into, so it holds for every kind of write, and the sequencer's check of the base makes it hold at the commit's position.

import (
	"context"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/compose"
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
	if c.judgedBy.Valid == "" || t.Kind == readgate.Delete || readgate.IsSystemShard(t.Shard) || c.Session == RestoreSession {
		return ""
	}
	return c.judgedBy.Valid.Of(t.Shard)
}

// checkWork returns the cost of checking a write's result. One that is yet to be composed goes by its base.
func (c *commit) checkWork(t *target) int {
	size := len(t.made.Content)
	if t.made.Content == nil && t.changesBase() {
		size = t.base.Size()
	} else if t.made.Content == nil {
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
		if yamlBytes += len(t.made.Content); len(t.made.Content) > maxYAMLBytes || yamlBytes > maxYAMLBytesInAll && !c.Forced {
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
		if t.subject.rides || t.made.Mismatch != nil {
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
	return (format != cluster.YAML || len(doc.Content) <= maxYAMLBytes) && compose.CheckFormat(format, shard, doc.ContentType, doc.Content) == nil
}

func (c *commit) checkFormat(t *target) *readgate.Refusal {
	return compose.CheckFormat(c.format(t), t.Shard, t.made.ContentType, t.made.Content)
}

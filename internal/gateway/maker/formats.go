package maker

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
	// QuickCheck is the most work of a check that counts as no wait: about 3 ms.
	QuickCheck = 256 << 10
)

// FormatOf returns the format that some rules require of a write's result.
func FormatOf(rules *cluster.Rules, w *readgate.Write) cluster.Format {
	if rules.Valid == "" || w.Kind == readgate.Delete || readgate.IsSystemShard(w.Shard) {
		return ""
	}
	return rules.Valid.Of(w.Shard)
}

// CheckWork returns the cost of checking so much content.
func CheckWork(format cluster.Format, size int) int {
	switch format {
	case cluster.JSON:
		return size / jsonBytesPerWork
	case cluster.YAML:
		return size * workPerYAMLByte
	}
	return 0
}

// Allows reports whether some rules let an operator write a document to a shard.
func Allows(rules *cluster.Rules, shard string, doc *readgate.Document) bool {
	return CheckComposed(rules.Valid.Of(shard), shard, doc.ContentType, doc.Content) == nil
}

// CheckComposed refuses the content that a write has come to, unless it can be shown valid in its shard's format. Every path that stores content calls it.
func CheckComposed(format cluster.Format, shard, contentType string, content []byte) *readgate.Refusal {
	if format == cluster.YAML && len(content) > maxYAMLBytes {
		return tooMuchYAML(shard)
	}
	return compose.CheckFormat(format, shard, contentType, content)
}

func tooMuchYAML(shard string) *readgate.Refusal {
	return tooLarge("Nothing was written, because %q must be valid YAML, which can be checked for %d bytes in a shard and %d in a commit: split it.", shard, maxYAMLBytes, maxYAMLBytesInAll)
}

// checkFormats refuses a composed commit that would leave a shard invalid. A convoy checks the writes that are left to it.
func (m *Maker) checkFormats(ctx context.Context) (*readgate.Refusal, error) {
	rules := m.Facts.Rules
	if rules.Valid == "" || m.AnyFormat {
		return nil, nil
	}
	work, yamlBytes := 0, 0
	for i := range m.writes {
		w := &m.writes[i]
		format, size := FormatOf(rules, w.Write), len(w.made.Content)
		if m.subject(w).Rides {
			work += CheckWork(format, w.base.Size()+len(w.Content))
		} else if work += CheckWork(format, size); format == cluster.YAML {
			if yamlBytes += size; size > maxYAMLBytes || yamlBytes > maxYAMLBytesInAll && !m.forced() { // before the commit pays for a check
				return tooMuchYAML(w.Shard), nil
			}
		}
	}
	if m.bill.formats = work; work > QuickCheck {
		m.BeforeWaiting()
	}
	if err := m.pay(ctx); err != nil {
		return nil, err
	}
	for i := range m.writes {
		w := &m.writes[i]
		if m.subject(w).Rides || !w.made.Made() {
			continue
		} else if refusal := CheckComposed(FormatOf(rules, w.Write), w.Shard, w.made.ContentType, w.made.Content); refusal != nil || ctx.Err() != nil {
			m.Facts.Blamed = w.asked
			return refusal, ctx.Err()
		}
	}
	return nil, nil
}

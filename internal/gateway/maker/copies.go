package maker

// A copy is a Put whose content is that of another shard, its source, at the commit's place in the order.
// A move is a copy and a delete of the source, and so is a take.
//
// The gateway reads the source itself. That is no fetch: it replaces no read, and permits nothing.

import (
	"context"
	"fmt"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
)

// A source is the shard that one write copies.
type source struct {
	copy    *write
	subject int
	content.Document
}

// loadSources gives each copy the content of its source, unless it has that.
func (m *Maker) loadSources(ctx context.Context) (*readgate.Refusal, error) {
	var lacking []*source
	for i := range m.writes {
		w, subject := &m.writes[i], m.Facts.Targets[i].Source
		if w.From != "" && (w.source == 0 || w.source != m.Facts.Subjects[subject].Head.Version) {
			lacking = append(lacking, &source{copy: w, subject: subject})
		}
	}
	if lacking == nil {
		return nil, nil
	}
	defer func() {
		for _, s := range lacking {
			s.Release()
		}
	}()
	m.BeforeWaiting()
	uncharged := min(admission.SmallBytes, maxUnchargedBytes/len(lacking))
	if err := parallel.Each(lacking, func(s *source) error { return m.loadSource(ctx, s, uncharged) }); err != nil {
		return nil, err
	}
	total := 0
	for _, s := range lacking {
		//sim:plant taken-twice false
		if total += s.Size(); !s.Exists {
			return &readgate.Refusal{Code: readgate.EditMismatch, Detail: fmt.Sprintf("Nothing was written, because there is no shard %q to copy or move: check its name.", s.copy.From)}, nil
		}
		if refusal := m.Facts.Unmet(s.copy.FromCondition, s.copy.From, BaseOf(&s.Document)); refusal != nil {
			return refusal, nil
		}
	}
	if total > readgate.MaxCommitBytes {
		return commitTooLarge(), nil
	}
	m.bill.sources = max(m.bill.sources, 2*total)
	if err := m.pay(ctx); err != nil {
		return nil, err
	}
	return nil, parallel.Each(lacking, func(s *source) error {
		if s.Withheld() {
			if err := m.loadSource(ctx, s, content.AnySize); err != nil {
				return err
			}
		}
		s.copy.Write, s.copy.source = compose.Copy(s.copy.asked, &s.Document.Document), s.Version
		return nil
	})
}

func (m *Maker) loadSource(ctx context.Context, s *source, maxBytes int) error {
	doc, err := m.loadHead(ctx, s.subject, maxBytes)
	s.Replace(doc)
	return err
}

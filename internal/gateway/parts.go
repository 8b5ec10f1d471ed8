package gateway

// A read of a part is current while its question has the same answer. It is recorded, delivered and settled like
// any other read. This file has what differs: when the shard has moved, the question is asked again.

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// InParts reports whether a shard may be read in parts, as far as this node knows.
func (g *Gateway) InParts(shard string) bool {
	m := g.Directory.Map()
	return m != nil && m.Settings.Rules.Parts != "" && m.Settings.Rules.Parts.Match(shard)
}

// HasParts reports whether any shard may be.
func (g *Gateway) HasParts() bool {
	m := g.Directory.Map()
	return m != nil && m.Settings.Rules.Parts != ""
}

const (
	// maxInquiryWork is about a second's worth. A shard counts for minInquiryWork at least, since it may be on another node.
	maxInquiryWork = 512 << 20
	minInquiryWork = 512 << 10
	// maxExistenceChecks is how long an inquiry may spend on asking only whether shards exist, before that counts as work.
	maxExistenceChecks = 500 * time.Millisecond
)

// answer finds the read's part in the version that was recorded, and puts its digest in the receipt.
func (r *Reading) answer(ctx context.Context) ([]byte, error) {
	if work := part.WorkOn(r.doc.Content, r.read.Subject.Question); work > admission.SmallBytes {
		r.goAlone()
		if err := charge(ctx, work); err != nil {
			return nil, err
		}
	}
	var answer part.Answer
	if err := pure.Do(func() { answer = r.g.texts.Of(r.shard, r.doc.Document).Ask(r.read.Subject.Question) }); err != nil {
		return nil, err
	}
	r.Part, r.read.Answer = answer.Status, answer.Digest()
	return answer.Text, nil
}

// ask answers a question, unless the request has ended.
func ask(ctx context.Context, text *part.Text, question readgate.Question) (_ part.Answer, err error) {
	if err := ctx.Err(); err != nil {
		return part.Answer{}, err
	}
	defer pure.Recover(&err)
	return text.Ask(question), nil
}

// An inquiry asks the questions of one session again. Its work is bounded: a part
// that it cannot afford to check is stale if its shard has moved, like a whole read.
type inquiry struct {
	g *Gateway
	// pay is given the work so far, before each large shard is loaded.
	pay           func(ctx context.Context, work int) error
	work, counted int
	onExistence   time.Duration
}

// exists answers that question of a version, without its content.
func (in *inquiry) exists(ctx context.Context, shard readgate.ID, version readgate.Position) (readgate.Digest, error) {
	began, answer := time.Now(), part.Answer{Status: part.NoShard}
	doc, err := in.g.cache.Version(ctx, shard, version, content.NoContent)
	defer doc.Release()
	if in.onExistence += time.Since(began); doc.Exists {
		answer.Status = part.Found
	}
	return answer.Digest(), err
}

// text returns a version of a shard, to be asked some questions. It returns nil if that would be too much work.
func (in *inquiry) text(ctx context.Context, shard readgate.ID, version readgate.Position, questions ...readgate.Question) (*part.Text, error) {
	if in.counted >= maxInquiryWork {
		return nil, ctx.Err()
	}
	var text *part.Text
	var size int
	err := pure.Do(func() { text, size = in.g.texts.Find(shard, version) })
	if err != nil {
		return nil, err
	}
	var doc content.Document
	defer doc.Release()
	if text == nil {
		if doc, err = in.g.cache.Version(ctx, shard, version, admission.SmallBytes); err != nil {
			return nil, err
		}
		size = doc.Size()
	}
	work := part.LeastWork(questions...) * size
	before := in.counted
	if affords, err := in.spend(ctx, work); !affords {
		return nil, err
	}
	defer func() { in.counted = max(in.counted, before+minInquiryWork) }()
	if doc.Withheld() {
		if doc, err = in.g.cache.Version(ctx, shard, version, content.AnySize); err != nil {
			return nil, err
		}
	}
	if text == nil {
		if err := pure.Do(func() { text = in.g.texts.Of(shard, doc.Document) }); err != nil {
			return nil, err
		}
	}
	if affords, err := in.spend(ctx, max(0, part.WorkOn(text.Content(), questions...)-work)); !affords {
		return nil, err
	}
	return text.Expect(questions), nil
}

// spend reports whether the inquiry may do some more work, which it then has paid for.
func (in *inquiry) spend(ctx context.Context, work int) (affords bool, err error) {
	if err = ctx.Err(); err != nil || in.counted+work > maxInquiryWork {
		return false, err
	}
	if in.work, in.counted = in.work+work, in.counted+work; work > 0 && in.work > admission.SmallBytes {
		err = in.pay(ctx, in.work)
	}
	return err == nil, err
}

// answerAt returns the digest of a part in some version, or none if that version is out of reach.
func (in *inquiry) answerAt(ctx context.Context, of readgate.Subject, version readgate.Position) (readgate.Digest, error) {
	text, err := in.text(ctx, of.ID(), version, of.Question)
	if errors.Is(err, replica.ErrGone) {
		return "", nil
	} else if text == nil {
		return "", err
	}
	answer, err := ask(ctx, text, of.Question)
	if err != nil {
		return "", err
	}
	return answer.Digest(), nil
}

// firstChanged returns the oldest of one part's reads that may differ from its answer in a version, or nil.
// Every read is checked, since an answer can change back. The answer is empty if it is not known.
func (in *inquiry) firstChanged(ctx context.Context, reads []session.Counted, version readgate.Position, answer readgate.Digest) (*session.Counted, error) {
	//sim:plant oldest-part-trusted insert reads = reads[:1]
	for i := range reads {
		r := &reads[i]
		if r.Version >= version && r.Answer != session.Mixed {
			continue
		}
		shown := r.Answer
		if shown == "" && answer != "" { // its receipt is on its way, or lost
			//sim:probe part asked of an old version
			var err error
			if shown, err = in.answerAt(ctx, r.Subject, r.Version); err != nil {
				return nil, err
			}
		}
		//sim:plant unchecked-part false
		if !part.Holds(shown, answer) {
			return r, nil
		}
	}
	return nil, nil
}

// check asks a version of a shard the questions of some reads.
func (in *inquiry) check(ctx context.Context, reads []session.Counted, version readgate.Position) (parts []judge.Part, text *part.Text, err error) {
	var questions []readgate.Question
	for reads := range judge.BySubject(reads) {
		parts, questions = append(parts, judge.Part{Reads: reads}), append(questions, reads[0].Question)
	}
	if len(parts) == 1 && questions[0] == readgate.Exists.Of("") && in.onExistence < maxExistenceChecks {
		parts[0].Answer, err = in.exists(ctx, reads[0].ID(), version)
	} else {
		text, err = in.text(ctx, reads[0].ID(), version, questions...)
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		p := &parts[i]
		if text != nil {
			var answer part.Answer
			if answer, err = ask(ctx, text, p.Reads[0].Question); err != nil {
				break
			}
			p.Answer, p.Editable, p.SearchedBytes = answer.Digest(), answer.Editable(), answer.SearchedBytes()
		}
		p.Changed, err = in.firstChanged(ctx, p.Reads, version, p.Answer)
	}
	return parts, text, err
}

// spareUnchangedParts takes out of some moved subjects the parts whose answers are as they were.
func (g *Gateway) spareUnchangedParts(ctx context.Context, parts []session.Counted, moved map[readgate.Subject]replica.Head) error {
	in := inquiry{g: g, pay: charge}
	for reads := range judge.ByShard(parts) {
		var version readgate.Position
		for i := range reads {
			version = max(version, moved[reads[i].Subject].Version)
		}
		if version == 0 {
			continue
		}
		checked, _, err := in.check(ctx, reads, version)
		if errors.Is(err, replica.ErrGone) {
			continue
		} else if err != nil {
			return err
		}
		traceParts(g, checked, version)
		for _, p := range checked {
			if head := moved[p.Reads[0].Subject]; p.Changed == nil {
				delete(moved, p.Reads[0].Subject)
			} else if !p.Changed.Fact {
				head.By = p.By
				moved[p.Reads[0].Subject] = head
			}
		}
	}
	return nil
}

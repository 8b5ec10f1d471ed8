package waste

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/edit"
	"readgate/internal/gateway/merge"
	"readgate/internal/gateway/patch"
	"readgate/internal/gateway/syntax"
)

const (
	// maxQueuedBytes bounds the writes that the waiting samples have copied.
	maxQueuedBytes = readgate.MaxShardBytes
	// A change of this share of a text is no longer slight.
	muchShare = 4
)

// A sample is one stale read of a losing commit, to be compared with what has become of its shard.
type sample struct {
	readgate.ShownRead
	write    *readgate.Write // the loser's own, of that shard
	observed bool
	declared cluster.Declaration
	counts   [2]*Counts // to add the finding to
}

// sizeOf takes nil too.
func sizeOf(w *readgate.Write) int {
	if w == nil {
		return 0
	}
	return w.Bytes()
}

func newSample(s *readgate.ShownRead, w *readgate.Write, loss *Loss, counts [2]*Counts) *sample {
	kept := &sample{ShownRead: *s, observed: loss.Observed, counts: counts}
	if loss.Merges != nil {
		kept.declared = loss.Merges.Of(s.Name)
	}
	kept.Name, kept.Question, kept.By = strings.Clone(s.Name), readgate.Question(strings.Clone(string(s.Question))), ""
	if w != nil {
		kept.write = &readgate.Write{Kind: w.Kind, Line: w.Line, Content: bytes.Clone(w.Content), Edits: slices.Clone(w.Edits)}
	}
	return kept
}

// compare returns the counts of one sample, which are zero if it cannot be judged, and how many bytes it went through.
func (s *sample) compare(ctx context.Context, versions Versions) (found Counts, size int) {
	overlapped := Counts{Sampled: 1, Overlapped: 1}
	if s.Question != "" || s.Version == 0 { // it read only what has changed, or found no shard
		return overlapped, 0
	}
	read, err := versions.PeekShown(ctx, s.Name, s.Version)
	if err != nil {
		return Counts{}, 0
	}
	current, err := versions.PeekShown(ctx, s.Name, s.Current)
	if size = len(read.Content) + len(current.Content); err != nil {
		return Counts{}, size
	}
	if !read.Exists || !current.Exists {
		return overlapped, size
	}
	_ = pure.Do(func() {
		if wanted, ok := s.wanted(ctx, read.Content); ok {
			found = s.judge(read.Content, wanted, current.Content)
		}
		loss := merge.Loss{Read: read.Content, Current: current.Content}
		if w := s.write; w != nil && w.Kind == readgate.Put && len(w.Content) > 0 && !bytes.Equal(w.Content, read.Content) {
			loss.Sent = w.Content
			found.Puts = replayed(loss.Replays(s.declared))
		} else if w == nil && !s.observed { // in observe mode, others have overwritten the current text
			found.Reads = replayed(loss.Replays(s.declared))
		}
	})
	return found, size
}

// wanted returns what the loser would have made of the text that it read. It reports false if its write does not fit that.
func (s *sample) wanted(ctx context.Context, read []byte) (_ []byte, ok bool) {
	switch w := s.write; {
	case w == nil:
	case w.Kind == readgate.Insert:
		at, text, refusal := edit.Insert(s.Name, read, w.Line, w.Content)
		return slices.Concat(read[:at], text, read[at:]), refusal == nil
	case w.Kind == readgate.Merge, w.Kind == readgate.Patch:
		p, err := patch.Parse(w.Content, w.Kind == readgate.Merge)
		if err != nil || syntax.JSON(read) != nil {
			return nil, false
		}
		text, err := p.Apply(ctx, read)
		return text, err == nil
	case w.Kind == readgate.Put:
		return w.Content, true
	case w.Kind == readgate.Edit:
		text, err := edit.Apply(ctx, s.Name, bytes.Clone(read), w.Edits)
		return text, err == nil
	}
	return nil, true
}

func (s *sample) judge(read, wanted, current []byte) Counts {
	found, separator := Counts{Sampled: 1}, "\n"
	isJSON := jsontext.Value(read).IsValid()
	if isJSON {
		separator = ",[]" // it may be all on one line
	}
	base := piecesOf(read, separator)
	won := base.missingFrom(piecesOf(current, separator))
	switch w := s.write; {
	case w == nil && muchShare*(won.bytes()+max(0, len(current)-len(read))) < len(current):
		found.Slight = 1
	case w == nil, w.Kind == readgate.Delete:
		found.Overlapped = 1
	case w.Kind == readgate.Append, !isJSON && len(wanted) > len(read) && bytes.HasPrefix(wanted, read):
		found.Appended = 1
	case w.Kind == readgate.Add, isJSON && changesOneInteger(read, wanted):
		found.Added = 1
	case isJSON && appendsItems(read, wanted):
		found.Appended = 1
	default:
		lost := base.missingFrom(piecesOf(wanted, separator))
		found.Overlapped = oneIf(len(lost.missingFrom(won)) < len(lost) || 2*lost.bytes() > len(read))
		found.Apart = 1 - found.Overlapped
	}
	return found
}

// pieces has the lengths of a text's lines, or of what lies between its commas and brackets, by their hashes.
// A piece that comes again has another hash each time.
type pieces map[uint64]int

func piecesOf(text []byte, separators string) pieces {
	p, times := pieces{}, map[uint64]uint64{}
	for _, other := range []byte(separators[1:]) {
		text = bytes.ReplaceAll(text, []byte{other}, []byte(separators[:1]))
	}
	for piece := range bytes.SplitSeq(text, []byte(separators[:1])) {
		if hash := xxh3.Hash(piece); len(bytes.TrimSpace(piece)) > 0 {
			p[hash+times[hash]] = len(piece) + 1
			times[hash]++
		}
	}
	return p
}

func (p pieces) missingFrom(other pieces) pieces {
	missing := pieces{}
	for hash, length := range p {
		if _, has := other[hash]; !has {
			missing[hash] = length
		}
	}
	return missing
}

func (p pieces) bytes() (sum int) {
	for _, length := range p {
		sum += length
	}
	return sum
}

// appendsItems reports whether one text of JSON is another with more items at the end of its last array.
func appendsItems(read, wanted []byte) bool {
	end := bytes.LastIndexByte(read, ']')
	if end < 0 || len(wanted) <= len(read) {
		return false
	}
	rest, kept := bytes.CutPrefix(wanted, bytes.TrimSpace(read[:end]))
	return kept && bytes.HasSuffix(bytes.TrimSpace(rest), bytes.TrimSpace(read[end:])) && jsontext.Value(wanted).IsValid()
}

// memberInteger matches an integer that is a member's value, with what comes just before and after it.
var memberInteger = regexp.MustCompile(`":\s*(-?\d+)\s*[,}]`)

// changesOneInteger reports whether two texts of JSON differ in just one such integer.
func changesOneInteger(a, b []byte) bool {
	const nearBytes = 64
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	from := max(0, bytes.LastIndex(a[:same], []byte(`":`)))
	inA := memberInteger.FindSubmatchIndex(a[from:min(len(a), same+nearBytes)])
	inB := memberInteger.FindSubmatchIndex(b[from:min(len(b), same+nearBytes)])
	return same < len(a) && inA != nil && inB != nil && inA[0] == 0 && inB[0] == 0 && bytes.Equal(a[from+inA[3]:], b[from+inB[3]:])
}

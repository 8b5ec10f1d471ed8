package maker

import (
	"bytes"

	"readgate"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
	"readgate/internal/storage/delta"
)

// minBaselineReads is the size of the smallest read set that is worth a baseline.
const minBaselineReads = 32

// MayDiffer reports whether an accept on some facts may log its read set as a difference, and so wants Stored.Baseline.
func MayDiffer(in *judge.Intent, f *judge.Facts) bool {
	return f.View.Len() >= minBaselineReads && in.ScopeUnder(f.Rules) == readgate.ScopeSession
}

// appendReadSet returns the body of a commit's event in the record, and the baseline for its session's next, which lacks At and Born if it is new.
//
// Differences grow as a set drifts from its baseline. Once they have together cost as much as a whole set, that is the cheaper.
func (e *Encoder) appendReadSet(summary []byte, in *judge.Intent, f *judge.Facts, baseline *record.Baseline) ([]byte, *record.Baseline) {
	body := record.BeginBody(e.spare(), summary)
	if in.Policy == judge.Force {
		return e.keep(appendSet(body, nil, 0, false)), nil
	}
	reads, unknown, setAt := f.View.Reads, f.View.Pruned || f.Partial, len(body)
	if f.View.Packed != nil {
		set, next := packedSet(f.View.Packed, appendSet(nil, reads, newestOf(reads), unknown), baseline)
		return e.keep(set.AppendTo(body)), next
	}
	if baseline != nil && baseline.Pack == 0 {
		// Versions are given by their distance from the baseline's newest, so that an unchanged read has the same bytes.
		body = appendSet(body, reads, baseline.Newest, unknown)
		if d, ok := delta.Make(baseline.Encoded, body[setAt:], len(baseline.Encoded)-baseline.SpentBytes); ok {
			//sim:probe read set logged as a difference
			next := *baseline
			next.SpentBytes += len(d)
			return e.keep((&record.Difference{Baseline: baseline.At, Bytes: len(body) - setAt, Delta: d}).AppendTo(body[:setAt])), &next
		}
	}
	newest := newestOf(reads)
	body = e.keep(appendSet(body[:setAt], reads, newest, unknown))
	if !MayDiffer(in, f) || baseline != nil && baseline.Pack != 0 { // the next commit is likely to have that pack again
		return body, nil
	}
	return body, &record.Baseline{Newest: newest, Encoded: bytes.Clone(body[setAt:])}
}

// packedSet returns the set of some packed and some loose reads, and the next baseline.
func packedSet(p *session.Packed, loose []byte, baseline *record.Baseline) (record.PackedSet, *record.Baseline) {
	set := record.PackedSet{Reads: p.Hashes.Len(), First: p.Accepted == 0, Out: p.NumbersOut(), Loose: loose}
	//sim:plant record-names-an-older-pack true 2
	if baseline != nil && baseline.Pack == p.ID && (set.First || baseline.At <= p.Accepted) && baseline.SpentBytes < baseline.PackBytes {
		//sim:probe read set named its pack
		next := *baseline
		set.Baseline, next.SpentBytes = baseline.At, next.SpentBytes+len(loose)+len(set.Out)
		return set, &next
	}
	pack := record.BeginSet(nil, p.Newest)
	for read := range p.Whole() {
		pack.Add(&read, "")
	}
	set.Pack = pack.End(false)
	return set, &record.Baseline{Pack: p.ID, PackBytes: len(set.Pack)}
}

func newestOf(reads []session.Counted) (newest readgate.Position) {
	for i := range reads {
		newest = max(newest, reads[i].Version)
	}
	return newest
}

func appendSet(buf []byte, reads []session.Counted, newest readgate.Position, unknown bool) []byte {
	set := record.BeginSet(buf, newest)
	for ofSubject := range judge.BySubject(reads) {
		//sim:plant record-omits-listings insert if ofSubject[0].Listing { continue }
		set.Add(&ofSubject[0].Read, ofSubject[0].Answer)
	}
	return set.End(unknown)
}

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
	return len(f.View.Reads) >= minBaselineReads && f.Version >= 9 && in.ScopeUnder(f.Rules) == readgate.ScopeSession
}

// appendReadSet returns the body of a commit's event in the record, and the baseline for its session's next, which lacks At and Born if it is new.
//
// Differences grow as a set drifts from its baseline. Once they have together cost as much as a whole set, that is the cheaper.
func (e *Encoder) appendReadSet(summary []byte, in *judge.Intent, f *judge.Facts, baseline *record.Baseline) ([]byte, *record.Baseline) {
	if in.Policy == judge.Force {
		return e.keep(encodeBody(e.spare(), summary, nil, 0, false)), nil
	}
	reads, unknown := f.View.Reads, f.View.Pruned || f.Partial
	if baseline != nil {
		// Versions are given by their distance from the baseline's newest, so that an unchanged read has the same bytes.
		body := encodeBody(e.spare(), summary, reads, baseline.Newest, unknown)
		_, set := record.SplitBody(body)
		if d, ok := delta.Make(baseline.Encoded, set, len(baseline.Encoded)-baseline.SpentBytes); ok {
			//sim:probe read set logged as a difference
			next := *baseline
			next.SpentBytes += len(d)
			return e.keep((&record.Difference{Baseline: baseline.At, Bytes: len(set), Delta: d}).AppendTo(body[:len(body)-len(set)])), &next
		}
	}
	var newest readgate.Position
	for i := range reads {
		newest = max(newest, reads[i].Version)
	}
	body := e.keep(encodeBody(e.spare(), summary, reads, newest, unknown))
	if !MayDiffer(in, f) {
		return body, nil
	}
	_, set := record.SplitBody(body)
	return body, &record.Baseline{Newest: newest, Encoded: bytes.Clone(set)}
}

func encodeBody(buf, summary []byte, reads []session.Counted, newest readgate.Position, unknown bool) []byte {
	body := record.BeginBody(buf, summary, newest)
	for ofSubject := range judge.BySubject(reads) {
		//sim:plant record-omits-listings insert if ofSubject[0].Listing { continue }
		body.Add(&ofSubject[0].Read, ofSubject[0].Answer)
	}
	return body.End(unknown)
}

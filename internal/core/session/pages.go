package session

import (
	"iter"
	"slices"
	"sort"

	"readgate"
)

// pageRecords is the length past which a page is split.
const pageRecords = 64

// pages holds a session's records, ordered by subject and then by position.
//
// One sorted slice would do for most sessions, and they have just the first page. But a session
// may have thousands of reads, and a new read or a decision should then cost only the pages that
// it touches. All records of a subject are on one page.
type pages struct {
	first page
	rest  []page
}

type page struct {
	// from is the least subject that belongs on the page. The first page does not use it.
	from    readgate.Subject
	records []record
	// decided, if set, says that every record has had its first decision.
	decided bool
}

// all yields each page, in order.
func (ps *pages) all() iter.Seq[*page] {
	return func(yield func(*page) bool) {
		for i := 0; i <= len(ps.rest) && yield(ps.at(i)); {
			i++
		}
	}
}

func (ps *pages) at(i int) *page {
	if i == 0 {
		return &ps.first
	}
	return &ps.rest[i-1]
}

// find returns the number of the page on which a subject belongs.
func (ps *pages) find(subject readgate.Subject) int {
	return sort.Search(len(ps.rest), func(i int) bool { return ps.rest[i].from.Compare(subject) > 0 })
}

// recordsOf returns the records of a subject.
func (s *State) recordsOf(subject readgate.Subject) []record {
	p := s.pages.at(s.pages.find(subject))
	from, to := s.span(p, subject)
	return p.records[from:to]
}

// span returns where a subject's records are, or would go.
func (a *annex) span(p *page, subject readgate.Subject) (from, to int) {
	for hi := len(p.records); from < hi; {
		if mid := (from + hi) / 2; a.subject(&p.records[mid]).Compare(subject) < 0 {
			from = mid + 1
		} else {
			hi = mid
		}
	}
	for to = from; to < len(p.records) && a.subject(&p.records[to]) == subject; {
		to++
	}
	return from, to
}

func (ps *pages) count() (records int) {
	for p := range ps.all() {
		records += len(p.records)
	}
	return records
}

func (s *State) countSubjects() (n int) {
	for p := range s.pages.all() {
		for i := range p.records {
			if i == 0 || !s.sameSubject(&p.records[i], &p.records[i-1]) {
				n++
			}
		}
	}
	return n
}

// split cuts a page into pages that are about half full, if it is too long.
func (s *State) split(number int) {
	ps := &s.pages
	p := ps.at(number)
	if len(p.records) <= pageRecords {
		return
	}
	var parts []page
	for left := p.records; len(left) > 0; {
		n := pageRecords / 2
		if len(left) < pageRecords {
			n = len(left)
		}
		for n < len(left) && s.sameSubject(&left[n], &left[n-1]) {
			n++
		}
		parts, left = append(parts, page{from: s.subject(&left[0]).Clone(), records: left[:n:n]}), left[n:]
	}
	if len(parts) == 2 { // as when it has grown by one. The front would keep all its memory alive, and the next in order go to the back
		front := slices.Clone(parts[0].records)
		parts[0].records, parts[1].records = front, append(p.records[:0], parts[1].records...)
	}
	p.records = parts[0].records
	ps.rest = slices.Insert(ps.rest, number, parts[1:]...)
}

// dropEmpty removes the pages that have no records. Their subjects then belong on the page before.
func (ps *pages) dropEmpty() {
	ps.rest = slices.DeleteFunc(ps.rest, func(p page) bool { return len(p.records) == 0 })
}

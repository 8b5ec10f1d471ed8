package record

import (
	"encoding/binary"
	"iter"

	"readgate"
	"readgate/internal/net/wire"
)

// The body of a commit's event is its summary, with a length, and then its read set. Both are stored as they come.
//
//	summary   the session's name, flags, the observed verdict, and then writes up to its end
//	write     the shard's name, flags, the version before, and for a copy its source's name and version
//	read set  the newest version, reads, a 0, the number of omitted reads, and whether any are unknown
//	read      1 + flags, the bytes that its name shares with the one before, the rest of the name,
//	          how much older than the newest its version is, and for a part its question and answer

const forcedFlag = 1

const (
	existedFlag = 1 << iota
	deletedFlag
	// behindFlag is set if the version before is given by its distance from the commit's own position.
	behindFlag
	copiedFlag
)

const (
	listingFlag = 1 << iota
	partFlag
	carriedFlag
)

// MaxReadSetBytes bounds what a read set adds to the log. It has room for 10,000 reads whose names differ in 40 bytes.
const MaxReadSetBytes = 512 << 10

func flag(set bool, value byte) byte {
	if set {
		return value
	}
	return 0
}

func appendText[T ~string](buf []byte, text T) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(text))), text...)
}

// AppendAuthor begins a commit's summary. Its writes follow.
func AppendAuthor(buf []byte, session string, forced bool, observed readgate.Verdict) []byte {
	return append(appendText(buf, session), flag(forced, forcedFlag), byte(observed))
}

// AppendWrite adds a write to a summary. If behind is not 0, the version before is
// that many positions before the commit's own, and w.Before is not used.
func AppendWrite(buf []byte, w Write, behind int) []byte {
	if behind != 0 {
		w.Before = readgate.Position(behind)
	}
	buf = append(appendText(buf, w.Shard), flag(w.Existed, existedFlag)|flag(w.Deleted, deletedFlag)|flag(behind != 0, behindFlag)|flag(w.From != "", copiedFlag))
	if buf = binary.AppendUvarint(buf, uint64(w.Before)); w.From != "" {
		buf = binary.AppendUvarint(appendText(buf, w.From), uint64(w.FromVersion))
	}
	return buf
}

// A ReadSetWriter encodes a read set.
type ReadSetWriter struct {
	buf     []byte
	end     int
	newest  readgate.Position
	name    string // of the last read
	omitted int
}

// BeginBody appends a summary to buf. A read set follows.
func BeginBody(buf, summary []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(summary))), summary...)
}

// BeginSet appends a read set to buf. A read with a version after newest takes ten bytes for that.
func BeginSet(buf []byte, newest readgate.Position) ReadSetWriter {
	return ReadSetWriter{buf: binary.AppendUvarint(buf, uint64(newest)), end: len(buf) + MaxReadSetBytes, newest: newest}
}

// Add adds the next read.
func (w *ReadSetWriter) Add(r *readgate.Read, answer readgate.Digest) {
	if len(w.buf) >= w.end {
		w.omitted++
		return
	}
	shared := 0
	for most := min(len(r.Name), len(w.name)); shared < most && r.Name[shared] == w.name[shared]; {
		shared++
	}
	buf := append(w.buf, 1+(flag(r.Listing, listingFlag)|flag(r.Question != "", partFlag)|flag(r.Carried, carriedFlag)))
	buf = appendText(binary.AppendUvarint(buf, uint64(shared)), r.Name[shared:])
	if buf = binary.AppendUvarint(buf, uint64(w.newest-r.Version)); r.Question != "" {
		buf = appendText(appendText(buf, r.Question), answer)
	}
	w.buf, w.name = buf, r.Name
}

// End returns the buffer with the whole set. unknown is as in a ReadSet.
func (w *ReadSetWriter) End(unknown bool) []byte {
	return append(binary.AppendUvarint(append(w.buf, 0), uint64(w.omitted)), flag(unknown, 1))
}

// SplitBody returns the two halves of a commit's event. It returns a nil read set if that is malformed.
func SplitBody(body []byte) (summary, readSet []byte) {
	c := wire.Reader(body)
	c.Bytes(&summary)
	return summary, c.Buffer()
}

// A summaryReader reads a summary without copying it.
type summaryReader struct {
	session  []byte
	flags    uint8
	observed readgate.Verdict
	rest     wire.Codec
}

type rawWrite struct {
	shard  []byte
	flags  uint8
	before readgate.Position

	from        []byte
	fromVersion readgate.Position
}

func openSummary(summary []byte) (s summaryReader) {
	s.rest = wire.Reader(summary)
	s.rest.Bytes(&s.session)
	wire.Int(&s.rest, &s.flags)
	wire.Int(&s.rest, &s.observed)
	return s
}

func (s *summaryReader) writes() iter.Seq[rawWrite] {
	return func(yield func(rawWrite) bool) {
		for len(s.rest.Buffer()) > 0 {
			var w rawWrite
			s.rest.Bytes(&w.shard)
			wire.Int(&s.rest, &w.flags)
			if wire.Int(&s.rest, &w.before); w.flags&copiedFlag != 0 {
				s.rest.Bytes(&w.from)
				wire.Int(&s.rest, &w.fromVersion)
			}
			if !yield(w) {
				return
			}
		}
	}
}

func hasPrefix(name []byte, prefix string) bool {
	return len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix
}

func (f *Filter) takesShard(name []byte) bool {
	return hasPrefix(name, f.Prefix) && (f.System || !hasPrefix(name, readgate.SystemShard("")))
}

func (f *Filter) takesSession(name []byte) bool {
	return (f.Session == "" || string(name) == f.Session) && hasPrefix(name, f.SessionPrefix)
}

// Takes reports whether a session's write of a shard passes the filter.
func (f *Filter) Takes(session, shard string) bool {
	return f.takesSession([]byte(session)) && f.takesShard([]byte(shard))
}

// takes reports whether a commit passes the filter.
func (f *Filter) takes(summary []byte) bool {
	s := openSummary(summary)
	if !f.takesSession(s.session) {
		return false
	}
	for w := range s.writes() {
		if f.takesShard(w.shard) {
			return true
		}
	}
	return false
}

// read fills in a commit that has its position, with the writes that pass a filter.
func (c *Commit) read(summary []byte, f *Filter) error {
	s := openSummary(summary)
	c.Session, c.Forced, c.Observed = string(s.session), s.flags&forcedFlag != 0, s.observed
	for w := range s.writes() {
		if w.flags&behindFlag != 0 {
			w.before = c.Position - w.before
		}
		if f.takesShard(w.shard) {
			c.Writes = append(c.Writes, Write{string(w.shard), w.before, w.flags&existedFlag != 0, w.flags&deletedFlag != 0, string(w.from), w.fromVersion})
		}
	}
	return s.rest.Finish()
}

func (s *ReadSet) read(encoded []byte) error {
	return s.each(encoded, func(r *Read, question, answer []byte) {
		r.Question, r.Answer = readgate.Question(question), readgate.Digest(answer)
		s.Reads = append(s.Reads, *r)
	})
}

// each fills in all but the reads, and visits those. Their questions and answers are apart, and point into the encoding.
func (s *ReadSet) each(encoded []byte, visit func(r *Read, question, answer []byte)) error {
	var newest readgate.Position
	var name, rest []byte
	var r Read
	c := wire.Reader(encoded)
	wire.Int(&c, &newest)
	for {
		var flags uint8
		var shared uint32
		if wire.Int(&c, &flags); flags == 0 {
			break
		}
		flags--
		r = Read{Read: readgate.Read{Subject: readgate.Subject{Listing: flags&listingFlag != 0}, Carried: flags&carriedFlag != 0}}
		wire.Int(&c, &shared)
		c.Bytes(&rest)
		if wire.Int(&c, &r.Version); int(shared) > len(name) {
			return wire.ErrMalformed
		}
		var question, answer []byte
		if flags&partFlag != 0 {
			c.Bytes(&question)
			c.Bytes(&answer)
		}
		name = append(name[:shared], rest...)
		r.Name, r.Version = string(name), newest-r.Version
		visit(&r, question, answer)
	}
	wire.Int(&c, &s.Omitted)
	c.Bool(&s.Unknown)
	return c.Finish()
}

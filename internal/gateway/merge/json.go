package merge

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"

	"github.com/goccy/go-json/jsontext"
	"github.com/zeebo/xxh3"
)

var linesLabel = regexp.MustCompile(`(?i)[./-](?:jsonl|ndjson|jsonlines)\s*(?:;|$)`)

// SaysLines reports whether a shard's name or content type is one of JSON Lines.
func SaysLines(label string) bool { return linesLabel.MatchString(label) }

// A jsonParser finds the entries of a text that is known to be valid JSON, so none of its reads can fail.
type jsonParser struct {
	*Text
	decoder *jsontext.Decoder
	at      int // the end of the last span
}

// parseJSON reports whether the text is an object or, for a list, an array.
func (t *Text) parseJSON() bool {
	value := jsontext.Value(t.content[t.top:])
	kind := value.Kind()
	if kind != '{' && (kind != '[' || t.Kind != List) || !value.IsValid() {
		return false
	}
	items, depth := t.measureJSON()
	if t.items, t.tooLarge = items, items > maxItems || depth > maxDepth; t.tooLarge {
		return true
	}
	t.format = jsonValue
	p := jsonParser{Text: t, decoder: jsontext.NewDecoder(bytes.NewBuffer(value)), at: t.top}
	t.isObject = kind == '{'
	t.findJSONStamps()
	switch {
	case t.Kind == Numbers:
		p.numbers(0)
	case kind == '[':
		p.items(0)
	default:
		p.members()
	}
	return true
}

// add ends a span where the decoder is.
func (p *jsonParser) add(s span) {
	s.lead, s.end = p.at, p.top+int(p.decoder.InputOffset())
	s.start = s.end - len(bytes.TrimLeft(p.content[s.lead:s.end], ", \t\r\n"))
	s.exact, s.head, s.stamp = s.key, s.key, p.hasStampIn(s.start, s.end)
	p.spans, p.at = append(p.spans, s), s.end
}

// bracket reads one, and makes it frame.
func (p *jsonParser) bracket(under uint64) {
	token, _ := p.decoder.ReadToken()
	kind := token.Kind()
	p.add(span{key: mix(under, uint64(kind)), under: under, frame: true, opens: kind == '{' || kind == '[', closes: kind == '}' || kind == ']'})
}

func (p *jsonParser) more() bool { return p.decoder.PeekKind() != '}' && p.decoder.PeekKind() != ']' }

func (p *jsonParser) name(under uint64) uint64 { return mix(under, p.value()) }

// items makes an entry of each item of an array.
func (p *jsonParser) items(under uint64) {
	for p.bracket(under); p.more(); {
		p.add(span{key: mix(under, p.value()), under: under})
	}
	p.bracket(under)
}

// members makes entries of the items of an object's arrays, or of its members if it has no array.
func (p *jsonParser) members() {
	hasArray := false
	for p.bracket(0); p.more(); {
		if name := p.name(0); p.decoder.PeekKind() == '[' {
			hasArray = true
			p.items(name)
		} else {
			s := span{key: mix(name, p.value()), member: name, under: name}
			s.frame = p.endsStamp()
			p.add(s)
		}
	}
	p.bracket(0)
	for i := range p.spans {
		p.spans[i].frame = p.spans[i].frame || hasArray && p.spans[i].member != 0
	}
}

// maxIntegerBits keeps to the integers that every client's JSON holds exactly.
const maxIntegerBits = 54

// numbers keys each integer of an object, at any depth, by its path alone. All else is frame.
func (p *jsonParser) numbers(under uint64) {
	for p.bracket(under); p.more(); {
		switch name := p.name(under); p.decoder.PeekKind() {
		case '{':
			p.numbers(name)
		case '0':
			digits, _ := p.decoder.ReadValue()
			s := span{key: mix(name, xxh3.Hash(digits)), member: name, frame: true}
			if p.endsStamp() {
				s.key = mix(name, stampSeed)
			} else if value, err := strconv.ParseInt(string(digits), 10, maxIntegerBits); err == nil {
				s = span{key: name, member: name, value: value, digits: p.top + int(p.decoder.InputOffset()) - len(digits)}
			} else {
				p.noteFixed(string(digits))
			}
			p.add(s)
		default:
			p.add(span{key: mix(name, p.value()), member: name, frame: true})
		}
	}
	p.bracket(under)
}

func (p *jsonParser) noteFixed(number string) {
	value, _ := strconv.ParseFloat(number, 64) // one that is out of range is infinite
	p.fixed = append(p.fixed, value)
}

// endsStamp reports whether the token that was last read is a stamp's value.
func (p *jsonParser) endsStamp() bool {
	return p.stamps != nil && slices.ContainsFunc(p.stamps, func(s stamp) bool { return s.to == p.top+int(p.decoder.InputOffset()) })
}

// value reads one, and returns a hash that ignores white space, escapes, stamps and the order of members.
func (p *jsonParser) value() uint64 {
	token, _ := p.decoder.ReadToken()
	kind := token.Kind()
	hash := uint64(kind)
	if p.endsStamp() {
		return stampSeed
	} else if kind != '{' && kind != '[' {
		if kind == '0' && p.Kind == Numbers {
			p.noteFixed(token.String())
		}
		return xxh3.HashStringSeed(token.String(), hash)
	}
	for p.more() {
		if kind == '{' {
			hash += mix(p.value(), p.value())
		} else {
			hash = mix(hash, p.value())
		}
	}
	_, _ = p.decoder.ReadToken()
	return mix(hash, uint64(kind))
}

func mix(a, b uint64) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], a)
	binary.LittleEndian.PutUint64(both[8:], b)
	return xxh3.Hash(both[:])
}

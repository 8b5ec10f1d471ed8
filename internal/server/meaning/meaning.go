// Package meaning refuses a write that means something other than what Readgate would do with it.
//
// Agents were written for other services, and HTTP lets a server ignore what it does not know. But a
// PUT with X-Amz-Copy-Source asks for a copy, and to store its empty body would destroy the shard. So each header,
// parameter and media type that is known to change what a write means has a row in table.go, and
// is either obeyed or refused with the cause. journal/meaning.md has the audit behind the rows.
//
// A request that has none of them costs one pass over its header lines, and no allocation.
package meaning

import (
	"bytes"
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// A Request is one that may change something: any but a GET or a HEAD.
type Request struct {
	Header *http1.Header
	Query  string
	// SessionParameter is the query's parameter that names the session, if any does.
	SessionParameter string
	// OneShard is set if the URL names the shard to change, and Mounted if it does so beneath a mount.
	OneShard, Mounted bool
	// PostReplaces is set if the operator has said that a POST at that mount adds no item.
	PostReplaces bool
	// Uncompressed is set if the route takes no Content-Encoding.
	Uncompressed bool

	digests   []digest // that the body must have
	coding    string   // in which it is compressed
	standsFor string   // the method that a POST of a shard asks to be taken for
}

// CheckHead refuses a request for what its headers or its query ask.
func (r *Request) CheckHead() *api.Problem {
	if hasRule(r.Header.RawHeaders()) {
		if p := r.checkHeaders(); p != nil {
			return p
		}
	}
	if r.Query == "" {
		return nil
	}
	return r.checkQuery()
}

// hasRule reports whether any of a request's header lines has a rule. Ranging over the parsed headers would allocate.
func hasRule(lines []byte) bool {
	var lower [maxNameBytes]byte
	for line := range bytes.Lines(lines) {
		length := bytes.IndexByte(line, ':')
		if length < 0 || nameLengths[line[0]%32]>>length&1 == 0 {
			continue
		}
		name := line[:length]
		for i, b := range name {
			lower[i] = b | 0x20 // which leaves digits and hyphens as they are
		}
		if headers[string(lower[:len(name)])] != nil {
			return true
		}
	}
	return false
}

func (r *Request) checkHeaders() *api.Problem {
	for _, f := range fieldsOf(r.Header) {
		if rule := headers[strings.ToLower(f.name)]; rule != nil {
			if p := r.apply(rule, f.name, f.value); p != nil {
				return p
			}
		}
	}
	return nil
}

type field struct{ name, value string }

// fieldsOf is apart from its caller, whose Request would otherwise move to the heap.
func fieldsOf(h *http1.Header) (all []field) {
	for name, value := range h.All() {
		all = append(all, field{string(name), string(value)})
	}
	return all
}

func (r *Request) checkQuery() *api.Problem {
	for pair := range strings.SplitSeq(r.Query, "&") {
		name, value, _ := strings.Cut(pair, "=")
		name, _ = url.QueryUnescape(name) // one that is malformed is in no table
		if rule, ok := parameters[strings.ToLower(name)]; ok && name != r.SessionParameter {
			if p := r.apply(rule, "?"+name, value); p != nil {
				return p
			}
		}
	}
	return nil
}

func (r *Request) apply(rule *rule, name, value string) *api.Problem {
	switch rule.test {
	case isOwnMethod:
		method := strings.ToUpper(value)
		if r.OneShard && r.Header.IsPost() && (method == "PUT" || method == "PATCH") {
			r.standsFor = cmp.Or(r.standsFor, method)
		}
		if method == "" || method == r.standsFor || method == string(r.Header.Method()) {
			return nil
		}
	case isKnownCoding:
		if r.noteCodings(value) && (!r.Uncompressed || !r.IsCompressed()) {
			return nil
		}
	case isHarmless:
		if !slices.ContainsFunc(members(value), func(m string) bool { return !slices.Contains(rule.harmless, strings.ToLower(m)) }) {
			return nil
		}
	case isFalse:
		if value == "0" || strings.EqualFold(value, "false") {
			return nil
		}
	case isCondition:
		if r.OneShard {
			return checkTags(name, value)
		}
	case yieldsToIfMatch:
		if len(r.Header.Peek("If-Match")) > 0 {
			return nil
		}
	case namesNoRule:
		if !slices.ContainsFunc(members(value), matters) {
			return nil
		}
	case isDigest:
		return r.noteDigests(rule.algorithm, name, value)
	}
	return rule.refuse(name, value)
}

// members returns the members of a comma-separated list, less the empty ones.
func members(list string) (found []string) {
	for member := range strings.SplitSeq(list, ",") {
		if member = strings.TrimSpace(member); member != "" {
			found = append(found, member)
		}
	}
	return found
}

// tagList matches "*", or entity tags with commas between them. A tag may be bare, but is no star.
var tagList = regexp.MustCompile(`^(?:[\s,]*(?:\*|(?:W/)?\\?"[^"*]*"|[^"\s,*]+)\s*(?:,|$))+[\s,]*$`)

// checkTags refuses an If-None-Match that cannot be read. It would match nothing, and so let the write through.
func checkTags(name, value string) *api.Problem {
	if name == "If-None-Match" && !tagList.MatchString(value) {
		return malformedTags.refuse(name, value)
	}
	return nil
}

// CheckDigests refuses a body that differs from a digest in the head. Call it after CheckHead.
func (r *Request) CheckDigests(body []byte) *api.Problem {
	for _, d := range r.digests {
		if !d.matches(body) {
			return api.Problemf(api.BadRequest, "Nothing was written, because the body does not have the digest that %s gives: send the whole body again, from its start.", d.header)
		}
	}
	return nil
}

// CheckContent refuses a body that is not meant as a shard's content. It returns
// the doubts that are left, which only the shard's present state can settle.
func (r *Request) CheckContent(body []byte) (doubts readgate.Doubts, _ *api.Problem) {
	if len(body) == 0 && r.Header.ContentLength() == http1.Chunked && !r.IsCompressed() {
		return 0, SpentStream()
	}
	mediaType := r.mediaType()
	for i := range mediaTypes {
		switch t := &mediaTypes[i]; {
		case len(t.name) != len(mediaType) || !bytes.EqualFold([]byte(t.name), mediaType):
		case t.rule == nil:
			doubts |= readgate.MayBeDiff
		case t.rule.test != isNoForm || r.Mounted && form.Match(body[:min(len(body), formBytes)]):
			return 0, t.rule.refuse("Content-Type", t.name)
		}
	}
	if r.Mounted && !r.PostReplaces && r.Header.IsPost() && r.standsFor == "" && !r.namesVersion() {
		doubts |= readgate.MayAddItem
	}
	return doubts, nil
}

// namesVersion reports whether the request says which version it replaces. A star asks only that the shard exist, as a collection does.
func (r *Request) namesVersion() bool {
	tags := members(string(bytes.Join(r.Header.PeekAll("If-Match"), []byte(","))))
	return len(tags) > 0 && !slices.Contains(tags, "*")
}

func (r *Request) mediaType() []byte {
	name, _, _ := bytes.Cut(r.Header.ContentType(), []byte(";"))
	return bytes.TrimSpace(name)
}

// form matches what a form encoder writes. Curl, urllib and axios give a form's type to any body, so the type alone shows nothing.
var form = regexp.MustCompile(`^[\w.*~%+\[\]-]+=[\w.*~%+\[\]!'()$,:;/?@&=-]*$`)

// formBytes is how much of a body is enough to tell.
const formBytes = 1 << 10

// CheckDelete refuses a DELETE at a mount if its body may name the items to remove.
func CheckDelete(body []byte) *api.Problem {
	if !slices.Contains([]string{"", "{}", "null", `""`}, string(bytes.TrimSpace(body))) {
		return api.Problemf(api.BadRequest, "Nothing was deleted, because a DELETE removes the whole shard, whatever its body says: leave out the body, or PUT the content that is to be left.")
	}
	return nil
}

// lengthByNode matches the end of a head whose length no program declared. Node's HTTP stack writes its caller's headers, then
// Host and Connection, and then a length of 0 if the body ended before any data. A head of only Host and "Connection: close" is more likely made by hand.
var lengthByNode = regexp.MustCompile(`(\nHost: .*\n(Authorization: .*\n)?Connection: close|(\A|\n)Host: .*\n(Authorization: .*\n)?Connection: keep-alive)\r\nContent-Length: 0\s*\z`)

// HidesSpentStream reports whether a length of 0 may stand for a used stream, on whichever node it arrives.
// The name of axios also shows that through a proxy, which may put the headers in another order.
func (r *Request) HidesSpentStream() bool {
	return lengthByNode.Match(r.Header.RawHeaders()) || bytes.HasPrefix(r.Header.Peek("User-Agent"), []byte("axios/"))
}

// SpentStream refuses an empty body that may be a retry of a streamed one.
func SpentStream() *api.Problem {
	return api.Problemf(api.BadRequest, `This request wrote nothing, because its body is empty, as when a retry sends a stream that is used up: send the content again from its start, or POST "content": "" to /v1/commits if it is meant to be empty.`)
}

// RestOfStream refuses a body that may be what was left of a stream when its upload broke off.
func RestOfStream() *api.Problem {
	return api.Problemf(api.BadRequest, "This request wrote nothing, because an earlier upload of the shard did not finish, and this body may be only the rest of its stream: send the content again from its start.")
}

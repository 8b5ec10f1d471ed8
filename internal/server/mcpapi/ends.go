package mcpapi

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/goccy/go-json/v2"

	"readgate/internal/server/api"
)

// endBytes is how much is kept of each end of a post.
const endBytes = 2 << 10

// lastID matches an ID that is the last member of a post. Its quotes are bare and its brace is
// the last, so in valid JSON it is neither in a string nor among the arguments.
var lastID = regexp.MustCompile(`,\s*"id"\s*:\s*(-?\d+|"(?:[^"\\]|\\.)*")\s*}\s*$`)

// noticeMethod and noticeID match the two members that a cancellation needs. In valid JSON neither is in a string.
var (
	noticeMethod = regexp.MustCompile(`"method"\s*:\s*"notifications\\?/cancelled"`)
	noticeID     = regexp.MustCompile(`"requestId"\s*:\s*(-?\d[\d.eE+-]*|"(?:[^"\\]|\\.)*")\s*[,}]`)
)

// Ends is given a post that there is no room for. It keeps the start and the end, where clients put a call's ID, and any cancellations.
type Ends struct {
	start, end []byte
	length     int
	// cancels is set once noticeMethod has matched, and cancelled has the IDs that noticeID has.
	cancels   bool
	cancelled []string
}

func (e *Ends) Write(p []byte) (int, error) {
	e.findNotices(slices.Concat(e.end, p[:min(len(p), endBytes)]))
	e.findNotices(p)
	e.start = append(e.start, p[:min(len(p), endBytes-len(e.start))]...)
	last := p[max(0, len(p)-endBytes):]
	e.end = append(append(e.end[:0], e.end[max(0, len(e.end)+len(last)-endBytes):]...), last...)
	e.length += len(p)
	return len(p), nil
}

// Post returns the post if it is short. For a long call of a tool it returns one that Refuse
// answers alike, and which is good for nothing else. Otherwise it returns its cancellations, or nil.
func (e *Ends) Post() []byte {
	if e.length <= endBytes {
		return e.start
	}
	var m message
	start := bytes.TrimRight(api.WithoutBOM(e.start), "0123456789") // a number may have been cut
	_ = json.Unmarshal(start, &m, envelope)                         // as far as it goes
	if id := lastID.FindSubmatch(e.end); id != nil {
		m.ID = id[1]
	}
	if m.Method != "tools/call" || !m.isRequest() || malformed(m) {
		return e.notices()
	}
	// The tool and the protocol's version may be in the middle. Only a commit is long, and a result of the latest version suits all.
	m.Params.Name, m.Params.Arguments, m.Params.Meta.Version = "commit", nil, versions[0]
	return marshal(&m)
}

func (e *Ends) findNotices(text []byte) {
	e.cancels = e.cancels || noticeMethod.Match(text)
	for _, match := range noticeID.FindAllSubmatch(text, maxBatchMessages) {
		if id := string(match[1]); len(e.cancelled) < maxBatchMessages && len(id) <= endBytes && !slices.Contains(e.cancelled, id) {
			e.cancelled = append(e.cancelled, id)
		}
	}
}

func (e *Ends) notices() []byte {
	if !e.cancels || e.cancelled == nil {
		return nil
	}
	var notices [][]byte
	for _, id := range e.cancelled {
		notices = append(notices, fmt.Appendf(nil, `{"method":"notifications/cancelled","params":{"requestId":%s}}`, id))
	}
	return slices.Concat([]byte("["), bytes.Join(notices, []byte(",")), []byte("]"))
}

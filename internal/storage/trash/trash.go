// Package trash is the stored form of what an S3 delete, rm or revert has replaced.
//
// Each entry is a system shard, written by the commit that replaces its version. So it is replicated, backed up and
// restored like any current content, no history budget touches it, and agents can neither name nor list it.
// Version 8 treats it so too, which is why the trash need not wait for finalize. See journal/trash.md.
package trash

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"readgate"
)

var prefix = readgate.SystemShard("trash/")

// An ID names an entry. A version is replaced only once, so no entry is ever written twice.
type ID struct {
	Shard   string            `json:"shard"`
	Version readgate.Position `json:"version"`
}

// Name returns that of the entry's system shard.
func (id ID) Name() string { return fmt.Sprint(prefix, uint64(id.Version), "/", id.Shard) }

// ParseName is the inverse of ID.Name. It reports false for any other shard.
func ParseName(name string) (ID, bool) {
	rest, ok := strings.CutPrefix(name, prefix)
	if !ok {
		return ID{}, false
	}
	number, shard, _ := strings.Cut(rest, "/")
	version, err := strconv.ParseUint(number, 10, 64)
	return ID{shard, readgate.Position(version)}, err == nil
}

// Owns reports whether a shard is an entry.
func Owns(name string) bool { return strings.HasPrefix(name, prefix) }

// A Label is all that is known of an entry besides its content. It is stored as the system shard's content type,
// since the content may already be as large as a shard can be.
type Label struct {
	ContentType string `json:"content_type"`
	// By is the session that replaced the version, as people are shown it. It did so at Time, by its node's clock.
	By   string    `json:"by"`
	Time time.Time `json:"time"`
	// LogTime is what the entry's age counts from, so that no wrong clock makes it expire early or late.
	LogTime time.Duration `json:"-"`
	// UntilPurged is set if the entry does not expire.
	UntilPurged bool `json:"until_purged,omitzero"`
}

const labelType = "application/vnd.readgate.trash; "

// Session returns By as it is stored. A long name is cut short, since an archive has 4 KiB for a shard's name and type.
func (l Label) Session() string { return fmt.Sprintf("%.160s", l.By) }

// String returns the stored form.
func (l Label) String() string {
	return labelType + url.Values{
		"type": {l.ContentType}, "by": {l.Session()}, "time": {l.Time.UTC().Format(time.RFC3339Nano)},
		"log-time": {l.LogTime.String()}, "expires": {strconv.FormatBool(!l.UntilPurged)},
	}.Encode()
}

// ParseLabel is the inverse of Label.String. An entry whose label it cannot read does not expire.
func ParseLabel(text string) Label {
	fields, _ := url.ParseQuery(strings.TrimPrefix(text, labelType))
	at, badTime := time.Parse(time.RFC3339Nano, fields.Get("time"))
	logTime, badLogTime := time.ParseDuration(fields.Get("log-time"))
	return Label{fields.Get("type"), fields.Get("by"), at, logTime, fields.Get("expires") != "true" || badTime != nil || badLogTime != nil}
}

// Redate starts the time again for the entries among a restore's writes, since the log time of one cluster means nothing in another.
func Redate(writes []readgate.Write, logTime time.Duration) {
	for i := range writes {
		if w := &writes[i]; Owns(w.Shard) && w.Kind != readgate.Delete {
			label := ParseLabel(w.ContentType)
			label.LogTime = logTime
			w.ContentType = label.String()
		}
	}
}

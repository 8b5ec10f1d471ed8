package httpapi

// rclone skips a copy between objects of one size and date, and with --update also one to a later date. Its move then deletes the source.
// So of two shards of one commit, the target must look the older, whichever that is. rclone always asks for the source's date first.

import (
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/core/arrival"
)

// namesSDK matches the clients that are no rclone under another name.
var namesSDK = regexp.MustCompile(`(?i)aws-|boto`)

// rcloneTime returns the header from which rclone takes an object's date. Its digits below a millisecond come from
// the content's sum, so that a file which has kept one shard's date does not pass for another. They leave room for earlier ones.
func (x *exchange) rcloneTime(written time.Time, sum []byte) (name, value string) {
	const roomNanos = 100_000
	written, content := written.Truncate(time.Millisecond), binary.BigEndian.Uint64(sum)
	nanos := roomNanos + content%(uint64(time.Millisecond)-roomNanos)
	if x.target.s3.comparesDates {
		nanos = x.precedeSources(written, content, nanos)
	}
	return rcloneTimeHeader, fmt.Sprintf("%d.%09d", written.Unix(), uint64(written.Nanosecond())+nanos)
}

// precedeSources lowers a date's last digits below those of each other content of its millisecond that the run may be about to copy here.
// A run that lists pairs objects of the same name, so its other dates stay the same from run to run, as caches need.
func (x *exchange) precedeSources(written time.Time, content, nanos uint64) uint64 {
	tagOf := func(name string) arrival.Tag {
		return arrival.ToolDate.Tag(xxh3.HashString(x.caller.Session), xxh3.HashStringSeed(name, uint64(written.UnixMilli())))
	}
	tags := []arrival.Tag{tagOf(path.Base(x.event.Shard))}
	if !x.conn.listed || x.conn.command.Load() == nil {
		tags = append(tags, tagOf("/"))
	}
	shown, _ := x.sightings(tags...) // it fails only when the time is up, and rclone would take a failure for the present date
	for i := range shown {
		if s := &shown[i].Sighting; s.Key != content && x.wasRunning(&shown[i], time.Now()) {
			nanos = min(nanos, max(s.Reached, 1)-1)
		}
	}
	for _, tag := range tags {
		x.sightInRun(tag, arrival.Sighting{Kind: arrival.ToolDate, Key: content, Reached: nanos})
	}
	return nanos
}

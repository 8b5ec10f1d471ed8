package httpapi

// Twins are shards with different contents that were written in one millisecond, as by one commit. Their dates
// do not say which is newer, so rclone's move --update may skip the copy between them. It also skips
// that of an object onto itself, if two remotes name one folder. Either way, its delete of the source must fail.

import (
	"crypto/md5" //nolint:gosec // the tools' choice
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// A weakConn does not keep its connection in memory. The server does, for as long as that is open.
type weakConn struct{ weak.Pointer[http1.Conn] }

func (x *exchange) weakConn() weakConn { return weakConn{weak.Make(x.conn.Conn)} }

func (w weakConn) Ended() bool {
	c := w.Value()
	return c == nil || c.Ended()
}

// A shownDate is a HEAD by which rclone has learnt an object's date.
type shownDate struct {
	session     uint64 // its hash
	conn        weakConn
	path, shard string
	version     readgate.Shown
	millisecond int64
	sum         [md5.Size]byte
	shown       time.Time
}

func (d shownDate) isTwinOf(other shownDate) bool {
	return d.millisecond == other.millisecond && d.sum != other.sum
}

// repeats reports whether another connection was shown the same. Each of rclone's remotes has its own connections.
func (d shownDate) repeats(other shownDate) bool {
	return d.path == other.path && d.version == other.version && d.conn != other.conn
}

const maxShownDates = 4096

// shownDates has a node's latest.
type shownDates struct {
	mu     sync.Mutex
	latest []shownDate
}

func (s *shownDates) add(d shownDate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = append(s.latest[max(0, len(s.latest)+1-maxShownDates):], d)
}

// running returns the wanted ones whose connections are open, with the latest first.
func (s *shownDates) running(wanted func(shownDate) bool) (dates []shownDate) {
	s.mu.Lock()
	for _, d := range slices.Backward(s.latest) {
		if wanted(d) {
			dates = append(dates, d)
		}
	}
	s.mu.Unlock()
	ended := map[weakConn]bool{}
	return slices.DeleteFunc(dates, func(d shownDate) bool {
		if _, known := ended[d.conn]; !known {
			ended[d.conn] = d.conn.Ended()
		}
		return ended[d.conn]
	})
}

func (x *exchange) followsRclone() bool {
	return x.target.s3.fromRclone && x.conn.command.Load() != nil
}

func (x *exchange) noteDate(version readgate.Shown, written time.Time, sum []byte) {
	if r := x.target.s3; x.req.IsHead && x.followsRclone() {
		x.server.dates.add(shownDate{
			session: xxh3.HashString(x.caller.Session), conn: x.weakConn(), path: r.Path(), shard: r.Name(),
			version: version, millisecond: written.UnixMilli(), sum: [md5.Size]byte(sum), shown: time.Now(),
		})
	}
}

// useOf returns the tag of the session's listings of a folder's path, or of its downloads and copies of an object's.
func (x *exchange) useOf(path string) arrival.Tag {
	return arrival.ToolLook.Tag(xxh3.HashString(x.caller.Session), xxh3.HashString("/"+path)) // no other subject starts with two slashes
}

func (x *exchange) noteUse(path string) {
	if !x.req.IsHead && x.followsRclone() {
		sort := arrival.Taken
		if strings.HasSuffix(path, "/") {
			sort = arrival.Listed
		}
		x.server.arrivals.SightUse(time.Now(), x.useOf(path), sort, rand.Uint64(), x.weakConn())
	}
}

// A use is what a session's running rclones have done with an object, at any node.
type use struct {
	taken  bool        // it has been downloaded or copied
	folder string      // the widest above it that has been listed, if any
	listed []time.Time // when that was, in order
}

func (x *exchange) findUse(path string) (u use, _ error) {
	paths := map[arrival.Tag]string{x.useOf(path): path}
	for i := 1; i < len(path); i++ {
		if path[i] == '/' {
			paths[x.useOf(path[:i+1])] = path[:i+1]
		}
	}
	seen, err := x.sightings(slices.Collect(maps.Keys(paths))...)
	for _, d := range seen {
		switch used, at := paths[d.Tag], x.server.arrivals.Time(d.FirstByte); {
		case d.Sighting.HungUp:
		case used == path:
			u.taken = true
		case used == u.folder:
			u.listed = append(u.listed, at)
		case u.folder == "" || len(used) < len(u.folder):
			u.folder, u.listed = used, []time.Time{at}
		}
	}
	slices.SortFunc(u.listed, time.Time.Compare)
	return u, err
}

// checkSkippedCopy refuses the delete of a run that has compared the object with a twin or with itself, as the move of a folder does, and has not copied it.
func (x *exchange) checkSkippedCopy() *api.Problem {
	if !x.followsRclone() {
		return nil
	}
	path, session := x.target.s3.Path(), xxh3.HashString(x.caller.Session)
	lastName := path[strings.LastIndexByte(path, '/'):]
	dates := x.server.dates.running(func(d shownDate) bool { return d.session == session && strings.HasSuffix(d.path, lastName) })
	i := slices.IndexFunc(dates, func(d shownDate) bool { return d.path == path })
	if i < 0 {
		return nil
	}
	source := dates[i]
	repeated := slices.ContainsFunc(dates, source.repeats)
	if !repeated && !slices.ContainsFunc(dates, source.isTwinOf) {
		return nil
	}
	u, err := x.findUse(path)
	switch {
	case err != nil:
		return api.ProblemOf(err)
	case u.taken || u.folder == "":
		return nil
	case repeated && listedAsBothSides(path, u.listed, dates):
		return api.Problemf(api.BadRequest, "Nothing was deleted, because rclone has just compared 's3:/%.600s' with itself, as when two remotes name one folder: "+
			"if this is a move, it is already in place. Otherwise end this session's other rclones, and run 'rclone deletefile' on it.", path)
	}
	return x.checkDeleteOfTwin(source, u.folder, dates)
}

// listedAsBothSides reports whether a folder was listed twice at once, before any HEAD of a path in it. A retry or a bisync has a HEAD in between.
func listedAsBothSides(path string, listed []time.Time, dates []shownDate) bool {
	return len(listed) > 1 && listed[1].Sub(listed[0]) < unfollowedLook &&
		!slices.ContainsFunc(dates, func(d shownDate) bool { return d.path == path && d.shown.Before(listed[1]) })
}

// checkDeleteOfTwin looks only outside the source's listed folder: bisync and delete --max-age see all the dates in theirs, and delete on purpose.
func (x *exchange) checkDeleteOfTwin(source shownDate, from string, dates []shownDate) *api.Problem {
	target := targetOf(source.path, from, dates)
	if target == nil || !target.isTwinOf(source) {
		return nil
	}
	if to, err := x.findUse(target.path); err != nil {
		return api.ProblemOf(err)
	} else if to.folder != "" && target.path[len(to.folder):] != source.path[len(from):] { // with --no-traverse it lists only the source
		return nil
	}
	if version, err := x.server.cfg.Gateway.CurrentVersion(x.ctx, target.shard); err != nil {
		return api.ProblemOf(err)
	} else if version != target.version { // the roll call may have missed the node that made the copy
		return nil
	}
	return api.Problemf(api.BadRequest, "Nothing was deleted, because rclone has not copied 's3:/%.600s' to its target, which has other content. The two were written together, so their dates do not say which is newer: "+
		"to move it, use --checksum and leave out --update. To discard it, end this session's other rclones, and run 'rclone deletefile' on it.", source.path)
}

// targetOf returns the target of a source in a move of the folder from. Longer paths with that end are in the target's subfolders.
func targetOf(source, from string, dates []shownDate) (target *shownDate) {
	for i, d := range dates {
		if !strings.HasPrefix(d.path, from) && strings.HasSuffix(d.path, source[len(from)-1:]) && (target == nil || len(d.path) < len(target.path)) {
			target = &dates[i]
		}
	}
	return target
}

package httpapi

// S3 has no move. Tools copy, or find that the target is there already, and then delete the source. That must fail if the two are one shard.

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
	"readgate/internal/server/s3api"
)

var moves = regexp.MustCompile(`command[/#]s3\.mv\b`)

// checkCopyOntoItself allows what S3 does: that an object gets new metadata under its own name.
func (x *exchange) checkCopyOntoItself(source string, retyped bool) *api.Problem {
	if r := x.target.s3; !retyped || source != r.Path() || moves.Match(x.req.Header.UserAgent()) {
		return api.Problemf(api.BadRequest, "Nothing was written, because this would copy an object to itself: 's3:/%.600s' is already at 's3:/%.600s', so do not delete it.", source, r.Path())
	}
	if x.hidesItsMoves() {
		x.sightInRun(x.copyOntoItself(), arrival.Sighting{Kind: arrival.ToolLook})
	}
	return nil
}

// hidesItsMoves reports whether the request is from a tool whose move may begin just as its change of metadata does.
func (x *exchange) hidesItsMoves() bool {
	h := x.req.Header
	return mayBeS3cmd(h) || isAWSCLI(h) && !namesCommand.Match(h.UserAgent())
}

// copyOntoItself returns the tag of the session's copies of the request's shard onto itself. No name starts with a slash.
func (x *exchange) copyOntoItself() arrival.Tag {
	return arrival.ToolLook.Tag(xxh3.HashString(x.caller.Session), xxh3.HashString("/"+x.target.s3.Name()))
}

// checkDeleteOfCopy refuses the delete of a run that has made such a copy, at any node.
// s3cmd renews its connection in the middle of a run, so a recent copy counts even if its connection has ended.
func (x *exchange) checkDeleteOfCopy() *api.Problem {
	if !x.hidesItsMoves() {
		return nil
	}
	counts := func(d arrival.Doubt) bool {
		return x.wasRunning(&d, time.Now()) || time.Since(x.server.arrivals.Time(d.FirstByte)) < unfollowedLook
	}
	copies, err := x.sightings(x.copyOntoItself())
	if err != nil {
		return api.ProblemOf(err)
	} else if slices.ContainsFunc(copies, counts) {
		return api.Problemf(api.BadRequest, "Nothing was deleted, because 's3:/%.600s' has just been copied to itself: "+
			"if this is a move, it is already in place. Otherwise wait %v, and delete it by another command.", x.target.s3.Path(), unfollowedLook)
	}
	return nil
}

// unfollowedLook is how long a run that cannot be followed is taken to go on after a look.
const unfollowedLook = 5 * time.Second

// sightInRun enters a sighting that bears on the rest of the tool's run.
func (x *exchange) sightInRun(tag arrival.Tag, s arrival.Sighting) {
	if s.Serial = rand.Uint64(); x.conn.command.Load() != nil {
		x.server.arrivals.Sight(time.Now(), tag, s, x.conn.Ended)
	} else {
		s.Stage = arrival.Stopped
		x.server.arrivals.Sight(time.Now(), tag, s, nil)
	}
}

// wasRunning reports whether such a sighting's run goes on, or if it cannot be followed, whether it may have at some time.
func (x *exchange) wasRunning(d *arrival.Doubt, at time.Time) bool {
	if d.Sighting.Stage == arrival.Stopped {
		return at.Sub(x.server.arrivals.Time(d.FirstByte)) < unfollowedLook
	}
	return !d.Sighting.HungUp
}

func (x *exchange) sightings(tags ...arrival.Tag) ([]arrival.Doubt, error) {
	if x.GoAlone(); x.event.Kind.mayCommit() {
		x.filing.noteWait(x)
	}
	return x.server.cfg.Gateway.Sightings(x.ctx, tags...)
}

// mayMoveOntoItself reports whether the request is one of rclone's, at a node where a shard can have two paths.
// Its move sends no copy if it finds the same object at the target.
func (x *exchange) mayMoveOntoItself() bool {
	return x.target.s3.fromRclone && len(x.server.cfg.ShardMounts) > 0
}

// lookAt returns the tag of the session's looks at the request's shard or at a folder above it, and a hash of this request's path to that.
// A deep look is a listing that shows what is in subfolders.
func (x *exchange) lookAt(name string, deep bool) (tag arrival.Tag, by uint64) {
	r, subject := x.target.s3, xxh3.HashString(name)
	if deep {
		subject = ^subject
	}
	host := mountOf(x.server.cfg.ShardMounts, r.host, r.Place.Path, false).Host // each node may have a name of its own
	return arrival.ToolLook.Tag(xxh3.HashString(x.caller.Session), subject), xxh3.HashString(host + strings.TrimSuffix(r.Path(), r.Name()[len(name):]))
}

// noteLook comes before a read, a listing or an upload.
func (x *exchange) noteLook() {
	if !x.mayMoveOntoItself() {
		return
	}
	r := x.target.s3
	tag, by := x.lookAt(r.Name(), r.Operation == s3api.ListObjects && !r.IsShallow())
	x.sightInRun(tag, arrival.Sighting{Kind: arrival.ToolLook, Key: by})
}

// checkMoveOntoItself refuses the delete of a run that has also seen the shard by another path, at any node.
func (x *exchange) checkMoveOntoItself(shard string) *api.Problem {
	if !x.mayMoveOntoItself() || !readgate.ValidShard(shard) {
		return nil
	}
	type look struct {
		by        uint64
		nameBytes int
		deep      bool
	}
	own := map[arrival.Tag]look{}
	add := func(name string, deep bool) {
		tag, by := x.lookAt(name, deep)
		own[tag] = look{by, len(name), deep}
	}
	add(shard, false)
	add(shard[:strings.LastIndexByte(shard, '/')+1], false)
	for i := range len(shard) {
		if i == 0 || shard[i-1] == '/' {
			add(shard[:i], true)
		}
	}
	looks, err := x.sightings(slices.Collect(maps.Keys(own))...)
	if err != nil {
		return api.ProblemOf(err)
	}
	// A move looks at both sides together, however much later it deletes.
	var last time.Time
	source := len(shard) // the length of the widest folder that the run has listed deeply by this path
	for _, d := range looks {
		if at := x.server.arrivals.Time(d.FirstByte); d.Sighting.Key == own[d.Tag].by && at.After(last) {
			last = at
		}
	}
	if last.IsZero() {
		last = time.Now()
	}
	looks = slices.DeleteFunc(looks, func(d arrival.Doubt) bool { return !x.wasRunning(&d, last) })
	for _, d := range looks {
		if l := own[d.Tag]; l.deep && d.Sighting.Key == l.by {
			source = min(source, l.nameBytes)
		}
	}
	for _, d := range looks {
		l := own[d.Tag]
		if movesUp := l.deep && l.nameBytes < source && source < len(shard); d.Sighting.Key != l.by && !movesUp {
			return api.Problemf(api.BadRequest, "Nothing was deleted, because rclone has just seen 's3:/%.600s' under two names, and they are one object: "+
				"if this is a move, it is already in place. Otherwise wait %v, and delete it by a command that uses one name.", x.target.s3.Path(), unfollowedLook)
		}
	}
	return nil
}

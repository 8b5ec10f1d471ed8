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
	return nil
}

// unfollowedLook is how long a run that cannot be followed is taken to go on after a look.
const unfollowedLook = 5 * time.Second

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
	return arrival.ToolLook.Tag(xxh3.HashString(x.caller.Session), subject), xxh3.HashString(r.host + strings.TrimSuffix(r.Path(), r.Name()[len(name):]))
}

// noteLook comes before a read or a listing.
func (x *exchange) noteLook() {
	if !x.mayMoveOntoItself() {
		return
	}
	r := x.target.s3
	tag, by := x.lookAt(r.Name(), r.Operation == s3api.ListObjects && !r.IsShallow())
	look := arrival.Sighting{Kind: arrival.ToolLook, Serial: rand.Uint64(), Key: by}
	if x.conn.command.Load() != nil {
		x.server.arrivals.Sight(time.Now(), tag, look, x.conn.Ended)
	} else {
		look.Stage = arrival.Stopped
		x.server.arrivals.Sight(time.Now(), tag, look, nil)
	}
}

// checkMoveOntoItself refuses the delete of a run that has also seen the shard by another path, at any node.
func (x *exchange) checkMoveOntoItself(shard string) *api.Problem {
	if !x.mayMoveOntoItself() || !readgate.ValidShard(shard) {
		return nil
	}
	own := map[arrival.Tag]uint64{}
	add := func(name string, deep bool) {
		tag, by := x.lookAt(name, deep)
		own[tag] = by
	}
	add(shard, false)
	add(shard[:strings.LastIndexByte(shard, '/')+1], false)
	for i := range len(shard) {
		if i == 0 || shard[i-1] == '/' {
			add(shard[:i], true)
		}
	}
	x.GoAlone()
	x.filing.noteWait(x)
	looks, err := x.server.cfg.Gateway.Sightings(x.ctx, slices.Collect(maps.Keys(own))...)
	if err != nil {
		return api.ProblemOf(err)
	}
	for _, d := range looks {
		running := !d.Sighting.HungUp
		if d.Sighting.Stage == arrival.Stopped {
			running = time.Since(x.server.arrivals.Time(d.FirstByte)) < unfollowedLook
		}
		if running && d.Sighting.Key != own[d.Tag] {
			return api.Problemf(api.BadRequest, "Nothing was deleted, because rclone has just seen 's3:/%.600s' under two names, and they are one object: "+
				"if this is a move, it is already in place. Otherwise wait %v, and delete it by a command that uses one name.", x.target.s3.Path(), unfollowedLook)
		}
	}
	return nil
}

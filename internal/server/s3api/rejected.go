package s3api

import (
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// A mount of rclone's tells its agent that a file is saved, and retries the upload for ever. That upload was made before
// any later read, so no such read may let it through. An upload that has been rejected therefore fails until its run is
// seen to have ended, which shows the failure to the model. A file that is saved again has a new date, and is a new upload.

// A rejectedUpload is an upload of rclone's, as an arrival.Sighting. The zero value is for any other request.
type rejectedUpload struct {
	tag arrival.Tag
	// failure counts up with each failure of the upload, at any node. It is 0 if there has been none since a run ended.
	failure uint64
}

// recall keeps a write from being applied if it has been rejected before. It may still be rejected again, and so be told what is stale.
func (u *rejectedUpload) recall(x *edge.Exchange, w *readgate.Write) *api.Problem {
	if !frontOf(x).mayBeRclone {
		return nil
	}
	file := xxh3.HashStringSeed(w.Shard+"\x00"+string(x.Req.Header.Peek(rcloneTimeHeader)), xxh3.Hash(w.Content))
	u.tag = arrival.StaleListing.Tag(xxh3.HashString(x.Caller.Session), file)
	x.GoAlone()
	x.Arrive()
	earlier, err := gatewayOf(x).Sightings(x.Ctx, u.tag)
	if err != nil {
		return api.ProblemOf(err)
	}
	if len(earlier) > 0 {
		u.failure, w.Condition = earlier[0].Sighting.Reached, &readgate.Condition{Match: new(readgate.Versions)} // which no version meets
	}
	return nil
}

// note takes the upload's problem, and returns the one to send.
func (u *rejectedUpload) note(x *edge.Exchange, p *api.Problem) *api.Problem {
	switch {
	case u.tag == arrival.Tag{}:
		return p
	case p.Code == api.StaleRead, p.Code == api.UnreadTarget:
		u.failure = uint64(x.Caller.Outcome.Position) << 16
	case p.Code == readgate.PreconditionFailed && u.failure != 0:
		u.failure++
		p = api.Problemf(readgate.PreconditionFailed, "Nothing was written, because this very file has been rejected, and so was made before you read again: revise it and save it again, which gives it a new date.")
	default:
		return p
	}
	table, tag, word := gatewayOf(x).Arrivals(), u.tag, arrival.Sighting{Kind: arrival.StaleListing, Reached: u.failure, Stage: arrival.Stopped}
	table.SightAndShare(time.Now(), tag, word)
	if command := x.Client().Command.Load(); command != nil {
		command.AtExit(func() {
			word.Stage = arrival.Over
			table.SightAndShare(time.Now(), tag, word)
		})
	}
	return p
}

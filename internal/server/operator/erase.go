package operator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/monitor"
)

// ErasePath is DELETE ?name=&if-version=, which purges a shard. It is a path of its own, so that no older node takes it for a plain delete.
const ErasePath = "/v1/admin/shard/versions"

// eraseTimeout leaves time to go through the names of all shards.
const eraseTimeout = 110 * time.Second

// Erased is the answer to a purge.
type Erased struct {
	Written
	// Entries counts those that the trash has had for the shard.
	Entries int `json:"entries"`
}

func erase(o *routes, r *http.Request) (any, error) {
	name, condition, err := shardToChange(o, r)
	if err != nil {
		return nil, err
	}
	if last, err := o.LastChanges(r.Context(), name, 1); err != nil || len(last) == 0 {
		return nil, cmp.Or(err, errNoShard(name))
	}
	at, entries, err := o.trash().Erase(r.Context(), name, condition, func(ctx context.Context, writes []readgate.Write) (readgate.Position, error) {
		return o.overwrite(ctx, authorOf(r, "rm"), writes)
	})
	if at != 0 {
		monitor.TellOfPurge(r.Context(), o.node, at)
	}
	if err != nil && at != 0 {
		err = api.Problemf(readgate.Unavailable, "The history of %q has been purged, but the trash may still have some of it: purge it again. The cause was: %v", name, err)
	}
	return Erased{Written{at}, entries}, err
}

// hidePurged leaves only the kind of each question about a version that a purge has taken, since the question for a line is that line.
// A version that was merely dropped from the history before some purge is treated alike.
func hidePurged(ctx context.Context, o *routes, reads []Read) error {
	isPart := func(r Read) bool { return r.Part != "" && !r.Listing && r.Read != 0 }
	if !slices.ContainsFunc(reads, isPart) {
		return nil
	}
	last, err := o.LastChanges(ctx, readgate.PurgesShard, 1)
	if err != nil || len(last) == 0 {
		return err
	}
	for i, r := range reads {
		if !isPart(r) || r.Read > last[0].Version {
			continue
		}
		_, err := o.Peek(ctx, r.Name, r.Read)
		if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.VersionGone {
			kind, _ := r.Part.Split()
			reads[i].Part = readgate.Question(kind)
		} else if err != nil {
			return err
		}
	}
	return nil
}

package operator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/backups"
	"readgate/internal/storage/archive"
)

// clockSkew is how far apart two clocks that are right may be.
const clockSkew = time.Minute

// FloorAt returns the position above which a restore that begins at some time puts all versions.
//
// That is the time, on a clock that runs faster than any cluster. So it is above the positions of every
// cluster before, whichever backups those came from. To add anything would put this one ahead of the next.
// Only if the backup shows that some clock was wrong does the floor go by the backup's position.
func FloorAt(now time.Time, backup archive.Header) readgate.Position {
	floor := cluster.ClockPosition(now.UnixMilli())
	if floor <= backup.Position || precedes(now, backup) {
		sinceBackup := floor - min(floor, cluster.ClockPosition(backup.WallMillis))
		floor = max(floor, backup.Position+cluster.FloorGap+sinceBackup)
	}
	return floor
}

func precedes(now time.Time, backup archive.Header) bool {
	return now.Add(clockSkew).UnixMilli() < backup.WallMillis
}

// checkClock refuses the command's time if anything speaks against it.
func checkClock(now time.Time, backup archive.Header, trusted bool) error {
	const (
		says   = "The clock of this command's host says %s, but "
		advice = ". Versions start from that time, and a wrong one can make them go back: set the clocks, or add --trust-clock if this one is right."
	)
	show := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	ahead := cluster.ClockTime(backup.Position).Sub(now.Truncate(time.Millisecond))
	switch {
	case now.UnixMilli() > cluster.ClockTime(cluster.LastClockPosition).UnixMilli():
		return api.Problemf(readgate.PreconditionFailed, says+"versions cannot start so late: set it.", show(now))
	case ahead >= 0 && ahead <= 2*clockSkew: // both clocks may be right, and cluster.FloorGap would put this cluster ahead of the next
		return api.Problemf(readgate.PreconditionFailed, says+"the backup's cluster was restored by one that is ahead of it: run the command again in %d seconds.", show(now), ahead/time.Second+1)
	case trusted:
	case precedes(now, backup):
		return api.Problemf(readgate.PreconditionFailed, says+"the backup is dated %s"+advice, show(now), show(time.UnixMilli(backup.WallMillis)))
	case time.Since(now).Abs() > clockSkew:
		return api.Problemf(readgate.PreconditionFailed, says+"the node's says %s"+advice, show(now), show(time.Now()))
	}
	return nil
}

// Begun is the answer to the first request of a restore.
type Begun struct {
	Floor readgate.Position `json:"floor"`
}

// begin raises the floor for a run of a restore, however long ago the cluster was founded.
// The request names its run, so that a copy of it that comes late changes nothing.
func (o *routes) begin(r *http.Request) (any, error) {
	b, err := o.awaitedBatch(r)
	if err != nil {
		return nil, err
	}
	millis, err := strconv.ParseInt(r.URL.Query().Get("now"), 10, 64)
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "Give the time as now, in milliseconds since 1970.")
	}
	now, trusted := time.UnixMilli(millis), r.URL.Query().Get("trust-clock") == "true"
	if err := checkClock(now, b.Header, trusted); err != nil {
		return nil, err
	}
	// Either clock may be the right one. So the floor goes by the faster, and the run waits until the slower has come as far.
	var nodeLead time.Duration
	slower := now
	if !trusted {
		nodeLead = time.Since(now)
		slower, now = now.Add(min(nodeLead, 0)), now.Add(max(nodeLead, 0))
	}
	if moment, err := parseVersion(r.URL.Query().Get("moment")); err == nil {
		if _, err := o.checkMoment(r.Context(), moment); err != nil {
			return nil, err
		}
	}
	ctx := r.Context()
	floor, err := o.floorOfRun(ctx, backups.RunShard(markOf(cmp.Or(r.URL.Query().Get("run"), r.URL.RawQuery))), FloorAt(now, b.Header))
	if err == nil {
		err = o.node.Advance(ctx, consensus.Begin(floor))
	}
	if err == nil && !wait.For(ctx, max(nodeLead.Abs(), timeToFloor(slower, floor))) {
		err = ctx.Err()
	}
	return Begun{floor}, err
}

// timeToFloor returns how long to wait for a floor that an earlier run may have raised, and not waited for.
// That is at most clockSkew ahead of a right clock, and twice that of the slower. No wait mends one that is further off.
func timeToFloor(slower time.Time, floor readgate.Position) time.Duration {
	if ahead := cluster.ClockTime(floor).Sub(slower); ahead > 0 && ahead <= 2*clockSkew {
		return min(ahead, clockSkew)
	}
	return 0
}

// floorOfRun returns the position of the commit that made a run's shard, which it puts above some position.
// So each run has a floor of its own, above that of any run before, whatever their clocks say.
func (o *routes) floorOfRun(ctx context.Context, shard string, above readgate.Position) (readgate.Position, error) {
	for {
		doc, _, err := o.Latest(ctx, shard)
		if err != nil || doc.Exists {
			return doc.Version, err
		}
		if err := o.node.Advance(ctx, consensus.Begin(above)); err != nil {
			return 0, err
		}
		floor, err := o.overwrite(ctx, author{session: gateway.RestoreSession}, []readgate.Write{{
			Shard: shard, Content: []byte("begun"), Condition: &readgate.Condition{NoneMatch: &readgate.Versions{Any: true}},
		}})
		if codeOf(err) != readgate.PreconditionFailed || errors.Is(err, gateway.ErrRestored) {
			return floor, err
		}
	}
}

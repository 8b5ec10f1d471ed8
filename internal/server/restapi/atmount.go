package restapi

import (
	"net/url"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// AtMount is the front of a request whose path lies in a mount.
type AtMount struct{ edge.Plain }

// Matched refuses a write whose query holds anything but the session's name.
// The service that was here may have told /item?id=1 from /item?id=2.
func (AtMount) Matched(x *edge.Exchange) *api.Problem {
	if x.Event.Kind != edge.KindCommit || x.Target.Query == "" {
		return nil
	}
	shard, _ := shardAfter(x, edge.ShardsPath) // which the mount has escaped
	naming, p := x.AwaitNaming()
	values, err := url.ParseQuery(x.Target.Query)
	if values.Del(naming.Query); p == nil && (err != nil || len(values) > 0) {
		return api.Problemf(api.BadRequest, "The path alone names the shard %.80q, and nothing was written: leave out the query.", shard)
	}
	return p
}

package transfer_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/continuous"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
)

// trash describes the entries, in order.
func (s *site) trash() string {
	var entries []operator.Trashed
	must(s.t, s.admin.Call(s.t.Context(), http.MethodGet, operator.TrashPath, nil, &entries))
	var lines []string
	for _, e := range entries {
		lines = append(lines, fmt.Sprintln(e.ID, e.Label, e.Bytes))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func TestEachKindOfBackupRestoresTheTrash(t *testing.T) {
	old, place, ctx := newSite(t, nodetest.Options{}), newPlace(t), t.Context()
	contents := map[string]string{"early": "in the base", "empty": "", strings.Repeat("n", readgate.MaxNameBytes): strings.Repeat("x", readgate.MaxShardBytes)}
	remove := func(shard string) {
		old.want("", rand.Text(), "PUT", shard, contents[shard], "Content-Type: image/png")
		old.want("", "-", "DELETE", operator.ShardPath+"?name="+shard, "")
	}
	remove("early")
	remove("purged")
	stop := old.follow(place, time.Hour)
	for shard := range contents {
		remove(shard)
	}
	var purged []operator.Trashed
	must(t, old.admin.Call(ctx, http.MethodGet, operator.TrashPath+"?name=purged", nil, &purged))
	must(t, old.admin.Call(ctx, http.MethodPost, operator.PurgePath, purged, nil))
	old.awaitReport(backups.Continuous, time.Now())
	stop()
	equal(t, "how many entries there are", strings.Count(old.trash(), "\n"), len(contents)+1)

	file, _ := old.backup()
	whole := foundFor(t, file, nodetest.Options{})
	must(t, whole.restore(file))
	header, err := place.Header(ctx)
	must(t, err)
	followed := newSite(t, nodetest.Options{Found: func(s *cluster.Settings) { operator.Await(s, header) }})
	_, err = place.Restore(ctx, continuous.Moment{}, followed.admin, false, quiet{})
	must(t, err)
	for _, s := range []*site{whole, followed} {
		equal(t, "the trash", s.trash(), old.trash())
		for shard, content := range contents {
			s.want("", "-", "POST", operator.RevertPath+"?name="+shard, "")
			got := s.want("", "bob", "GET", shard, "")
			equal(t, "whether it is back", got.body == content && got.contentType == "image/png", true)
		}
	}
}

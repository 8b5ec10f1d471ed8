package transfer_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

func (s *site) openBackup() transfer.Source {
	answer, err := s.admin.Open(s.t.Context(), http.MethodGet, operator.BackupPath, nil, nil)
	must(s.t, err)
	s.t.Cleanup(func() { answer.Body.Close() })
	source, err := transfer.NewSource("the backup", answer.Body)
	must(s.t, err)
	return source
}

func TestABackupDuringWhichAnEpochIsRetiredFails(t *testing.T) {
	s := newSite(t, nodetest.Options{})
	s.want("", "-", "POST", epochsPath, `{"holders": ["team"]}`)
	for i := range 16 { // far more than a connection holds, so the node waits
		s.want("", "ann", "PUT", fmt.Sprint("large", i), strings.Repeat("x", 4<<20))
	}
	source := s.openBackup()
	s.want("", "-", "DELETE", epochsPath+"/1", "")
	if _, err := source.Check(t.Context(), "", quiet{}); err == nil || !strings.Contains(err.Error(), "run the backup again") {
		t.Errorf("the backup gave %v", err)
	}
	s.backup()
}

func TestAnEpochThatAnEarlierReleasesBackupHasHalfRetiredIsRetired(t *testing.T) {
	old := newSite(t, nodetest.Options{})
	old.want("", "-", "POST", epochsPath, `{"holders": ["team"]}`)
	retired := old.writer("team")
	source := old.openBackup()
	each := source.Each
	source.Each = func(visit func(archive.Record) error) error { // the holder's next epoch was retired as well
		return errors.Join(each(visit), visit(&archive.Keys{Partition: 3, Spent: event.Spent{Retired: []readgate.Epoch{1, 2}, FromBackup: true}}))
	}
	s := newSite(t, nodetest.Options{Found: func(s *cluster.Settings) { operator.Await(s, source.Header) }})
	contents, err := source.Load(t.Context(), s.admin, false, quiet{})
	must(t, err)
	equal(t, "whether the restore says so", strings.Contains(fmt.Sprintf("%+v", contents), "Epochs [1 2] were retired"), true)
	s.want("", "-", "DELETE", operator.QuarantinePath, "")
	s.want("", "-", "POST", "/v1/admin/tokens/resume", `{"all": true}`)
	s.want(api.Unauthorized, "any", "GET", "plan", "", retired)
	team := s.writer("team")
	for i := range 64 { // in all partitions
		s.want("", fmt.Sprint("new", i), "PUT", fmt.Sprint("plan", i), "fly", team)
	}
}

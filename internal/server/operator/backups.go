package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"readgate"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/backups"
)

// The routes of a continuous backup. Like BackupPath, each takes ?lineage= in hexadecimal, and then refuses to serve for another cluster.
const (
	LineagePath = "/v1/admin/backup/lineage" // POST, answered with a Lineage
	SegmentPath = "/v1/admin/backup/segment" // GET; see SegmentQuery
	ReportPath  = "/v1/admin/backup/report"  // POST a backups.Report
)

var backupAuthor = author{session: readgate.SystemSession("backup")}

func (o *routes) mountBackups() {
	o.server.MountJSONWithin("POST "+LineagePath, timeout, o.beginLineage)
	o.server.MountJSONWithin("POST "+ReportPath, timeout, o.reportBackup)
	o.server.Mount("GET "+SegmentPath, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := o.segment(w, r); err != nil {
			adminapi.WriteProblem(w, err)
		}
	}))
}

// A Lineage says which cluster this is, as in backups.LineageShard, and how far it has come.
type Lineage struct {
	ID uint64 `json:"id,string"`
	// Position covers every commit that was answered before Time.
	Position readgate.Position `json:"position"`
	Time     time.Time         `json:"time"`
	// LostBefore is the floor of the latest vouch that may have lost commits, or 0.
	LostBefore readgate.Position `json:"lost_before,omitempty"`
	// URLs are those of its nodes.
	URLs []string `json:"urls"`
}

// lineage gives no ID if the cluster has none yet. It refuses a request that is meant for another cluster.
func (o *routes) lineage(r *http.Request) (l Lineage, err error) {
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	if err := o.checkOpen(ctx); err != nil {
		return l, err
	}
	l.Time = time.Now()
	doc, at, err := o.Latest(ctx, backups.LineageShard)
	if wanted := r.URL.Query().Get("lineage"); err == nil && wanted != "" && wanted != string(doc.Content) {
		return l, api.Problemf(readgate.PreconditionFailed, "The backup is of another cluster: give each cluster a place of its own.")
	}
	if l.Position, l.LostBefore = at, o.LostBefore(); doc.Exists {
		l.ID, err = strconv.ParseUint(string(doc.Content), 16, 64)
	}
	return l, err
}

func (o *routes) checkLineage(r *http.Request) (err error) {
	if r.URL.Query().Has("lineage") {
		_, err = o.lineage(r)
	}
	return err
}

// beginLineage gives the cluster one, unless it has one. It also marks an object, if one is named.
func (o *routes) beginLineage(r *http.Request) (any, error) {
	adminapi.Routine(r)
	for {
		l, err := o.lineage(r)
		if query := r.URL.Query(); err == nil && query.Has("mark") {
			err = o.mark(r.Context(), query.Get("mark"), query.Get("unmark"))
		}
		if err != nil || l.ID != 0 {
			for _, n := range o.Directory.Map().AllNodes() {
				l.URLs = append(l.URLs, n.URL)
			}
			return l, err
		}
		_, err = o.overwrite(r.Context(), backupAuthor, []readgate.Write{{
			Shard: backups.LineageShard, Content: strconv.AppendUint(nil, rand.Uint64()|1, 16),
			Condition: &readgate.Condition{NoneMatch: &readgate.Versions{Any: true}},
		}})
		if err != nil && codeOf(err) != readgate.PreconditionFailed {
			return nil, err
		}
	}
}

func (o *routes) reportBackup(r *http.Request) (any, error) {
	var report backups.Report
	err := json.NewDecoder(r.Body).Decode(&report)
	if kind := report.Kind; err != nil || report.Time.IsZero() || kind != backups.Whole && kind != backups.Continuous && kind != backups.Gap {
		return nil, api.Problemf(api.BadRequest, `Send JSON such as {"kind": "whole", "time": "2027-01-31T09:00:00Z"}. The other kinds are continuous and gap.`)
	}
	if report.Kind == backups.Continuous {
		adminapi.Routine(r)
	}
	content, err := json.Marshal(report)
	if err = cmp.Or(err, o.checkLineage(r)); err == nil {
		_, err = o.overwrite(r.Context(), backupAuthor, []readgate.Write{{Shard: report.Kind.Shard(), Content: content}})
	}
	return nil, err
}

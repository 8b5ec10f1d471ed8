// Package operator serves the admin routes behind the commands that look at and
// move data: get, put, rm, revert, trash, ls, history, changes, why, outdated, import, export, sync, backup and restore.
//
// Nothing here is recorded as a read, and nothing written here rests on one. To
// agents an operator's write is like any other: it makes their reads stale.
package operator

import (
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// The routes. Names go in the query, where any text is safe.
const (
	ShardPath      = "/v1/admin/shard"         // GET ?name=&version=, PUT ?name=&if-version=, DELETE ?name=&if-version=&trash=false
	RevertPath     = "/v1/admin/revert"        // POST ?name=&version=&if-version=
	UndoPath       = "/v1/admin/undo"          // GET and POST ?name=&from=&to=, POST and PUT a list of UndoStep
	ChangesPath    = "/v1/admin/changes"       // GET ?since=&until=&prefix=&session=&limit=&wait
	CommitPath     = "/v1/admin/commit"        // GET ?position=
	OutdatedPath   = "/v1/admin/outdated"      // GET ?prefix=&after=
	NamesPath      = "/v1/admin/names"         // GET ?prefix=&after=
	HistoryPath    = "/v1/admin/history"       // GET ?name=
	SessionPath    = "/v1/admin/session"       // GET and DELETE ?name=
	SessionsPath   = "/v1/admin/sessions"      // GET ?holder=&text=&within=&losing=true&limit=
	ImportPath     = "/v1/admin/import"        // POST an archive, ?overwrite=true
	ExportPath     = "/v1/admin/export"        // GET ?prefix=
	BackupPath     = "/v1/admin/backup"        // GET
	RestorePath    = "/v1/admin/restore"       // POST an archive
	BeginPath      = "/v1/admin/restore/begin" // POST an archive's header, ?now=&trust-clock=true
	SumsPath       = "/v1/admin/restore/sums"  // POST the same
	OpenPath       = "/v1/admin/restore/open"  // POST the same, ?floor=
	QuarantinePath = "/v1/admin/quarantine"    // DELETE
	SettingsPath   = "/v1/admin/settings"      // PATCH
	ObservedPath   = "/v1/admin/observed"      // GET
)

// timeout is the deadline of a request that streams nothing. People can wait
// longer than agents, and a batch is far larger than a commit.
const timeout = 25 * time.Second

type routes struct {
	*gateway.Gateway
	node   *node.Node
	server *adminapi.Router
}

// Mount adds the routes to a node's server.
func Mount(server *adminapi.Router, n *node.Node) {
	o := &routes{n.Gateway(), n, server}
	server.ShareTokens(node.TokenPeers{Node: n}, n.Gateway().Directory.Version)
	nameBases(o)
	o.mountBackups()
	syncRoutes{o}.mount()
	server.MountForLaunchers("GET "+SessionPath, timeout, o.session)
	server.MountForLaunchers("DELETE "+SessionPath, timeout, o.resetSession)
	server.MountJSON("POST "+VouchPath, func(r *http.Request) (any, error) { return vouch(n, r) })
	server.MountJSON("POST "+FoundPath, o.found)
	server.MountJSONWithin("POST "+BeginPath, timeout+clockSkew, o.begin)
	server.MountJSONWithin("DELETE "+ErasePath, eraseTimeout, func(r *http.Request) (any, error) { return erase(o, r) })
	server.MountJSONWithin("DELETE "+LostBundlesPath, timeout, o.giveUpBundles)
	for pattern, serve := range map[string]func(*http.Request) (any, error){
		"PUT " + ShardPath:         o.put,
		"GET " + UndoPath:          o.undo,
		"POST " + UndoPath:         o.undo,
		"PUT " + UndoPath:          o.undo, // which version 8 lacks, and so a command can be sure of the trash
		"POST " + PurgePath:        o.purge,
		"GET " + ChangesPath:       o.changes,
		"GET " + CommitPath:        o.grounds,
		"GET " + OutdatedPath:      o.outdated,
		"GET " + NamesPath:         o.names,
		"GET " + HistoryPath:       o.history,
		"POST " + ImportPath:       o.importBatch,
		"POST " + RestorePath:      o.restoreBatch,
		"DELETE " + ShardPath:      o.remove,
		"POST " + RevertPath:       o.revert,
		"POST " + OpenPath:         o.open,
		"DELETE " + QuarantinePath: o.liftQuarantine,
		"PATCH " + SettingsPath:    o.changeSettings,
		"PUT " + DrainPath:         o.drain,
		"DELETE " + DrainPath:      o.drain,
		"POST " + FinalizePath:     o.finalize,
		"DELETE " + VersionsPath:   o.giveUpVersions,
		"PUT " + LeadPath:          o.lead,
		"GET " + SessionsPath:      func(r *http.Request) (any, error) { return listSessions(n, r) },
		"GET " + QuotasPath:        o.quotas,
		"GET " + ObservedPath:      o.observed,
	} {
		server.MountJSONWithin(pattern, timeout, serve)
	}
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET " + ShardPath:  o.get,
		"GET " + TrashPath:  o.listTrash,
		"GET " + ExportPath: o.export,
		"GET " + BackupPath: o.backup,
		"POST " + SumsPath:  o.sums,
	} {
		server.Mount(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			adminapi.Note(r, "shows", "content")
			if err := serve(w, r); err != nil {
				adminapi.WriteProblem(w, err)
			}
		}))
	}
}

func shardOf(r *http.Request) (string, error) {
	name := r.URL.Query().Get("name")
	return name, checkShard(name)
}

func checkShard(name string) error {
	if !readgate.ValidShard(name) {
		return api.Problemf(api.BadName, `%.80q is not a shard name: use 1 to %d bytes of UTF-8, with single slashes between folders and no empty, "." or ".." part.`, name, readgate.MaxNameBytes)
	}
	return nil
}

func checkContentType(contentType string) error {
	if len(contentType) > readgate.MaxContentTypeBytes || !httpguts.ValidHeaderFieldValue(contentType) {
		return api.Problemf(api.BadRequest, "A content type must be one line of at most %d bytes, such as text/markdown.", readgate.MaxContentTypeBytes)
	}
	return nil
}

func prefixOf(r *http.Request) (string, error) {
	prefix := r.URL.Query().Get("prefix")
	if !readgate.ValidPrefix(prefix) {
		return "", api.Problemf(api.BadName, "%.80q is not a folder: give one such as plans/, or none.", prefix)
	}
	return prefix, nil
}

func parseVersion(text string) (readgate.Position, error) {
	version, err := strconv.ParseUint(text, 10, 53)
	if err != nil {
		return 0, api.Problemf(api.BadRequest, "%.40q is not a version: take one from the shard's history.", text)
	}
	return readgate.Position(version), nil
}

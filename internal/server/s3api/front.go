// Package s3api is the front for S3: it turns a signed request into a read, a listing or an intent, and renders the result.
// Package edge takes each request through the same steps as the plain one that does the same.
//
// It promises that a request which asks for more than Readgate would do gets NotImplemented,
// and that SDKs retry an error only if the plain API would tell a client to.
package s3api

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/sigv4"
)

// An Endpoint finds the requests for S3 among a node's.
type Endpoint struct {
	Server *edge.Server
	Mounts Mounts
	// ToolExit, if set, stands in for defaultToolExit; see gateway.Command.MaxExit.
	ToolExit time.Duration

	rclones rejectedRclones
}

// Mounts says which shards the objects at a host are.
type Mounts interface {
	PlaceOf(host, path string) Place
	// PlacesBeneath returns the paths beneath a folder's at which other places than its own begin.
	PlacesBeneath(host, path string, own Place) []string
}

// A front is the edge.Front of one request, and has all that it has beyond a plain one.
type front struct {
	edge.Plain
	Request
	endpoint  *Endpoint
	unmatched bool   // it was refused for its URL
	host      string // without the bucket

	// These are from the head, for the answer.
	part            Range
	ifRange         string
	unmodifiedSince time.Time
	wantsChecksum   bool
	fromRclone      bool
	mayBeRclone     bool // also under another name
	fromS3cmd       bool
	nameless        bool
	fromTool        bool
	toolWrites      bool
	startsOver      bool
	setsTime        bool // see skipSettingTime

	undecided arrival.Sighting // see beginToolWrite
	rejected  rejectedUpload
}

func frontOf(x *edge.Exchange) *front { return x.Front.(*front) }

// gatewayOf does not need the request to have been identified.
func gatewayOf(x *edge.Exchange) api.Gateway { return x.Server().Config().Gateway }

// Match returns the route of a request, and false if that is not for S3.
func (e *Endpoint) Match(h *http1.Header, t *edge.Target) (edge.Route, bool) {
	if !sigv4.ForS3(h, t.Query) {
		return edge.Route{}, false
	}
	r := &front{endpoint: e, host: t.Host(h), fromRclone: isRclone(h), fromS3cmd: isS3cmd(h), nameless: len(h.UserAgent()) == 0}
	kind, serve, p := r.match(h, t)
	if serve == nil && p == nil {
		return edge.Route{}, false
	}
	r.unmatched, t.Signed, t.Endpoint = p != nil, true, r.host
	t.KeyHeader = "Amz-Sdk-Invocation-Id" // an SDK gives each call an ID, which all its attempts have
	return edge.Route{Kind: kind, Serve: serve, Front: r, Problem: p}, true
}

// match returns neither a handler nor a problem if the request is for the plain API.
func (r *front) match(h *http1.Header, t *edge.Target) (edge.Kind, edge.Handler, *api.Problem) {
	cfg, path := r.endpoint.Server.Config(), t.Path
	bucket, known := bucketIn(cfg, r.host)
	if !known {
		return edge.KindOther, nil, api.Problemf(api.BadRequest, "Nothing was done, because it is not clear whether the host %.80q starts with a bucket: "+
			"have the operator give the endpoint's own name, without a bucket, in --allowed-hosts. A bucket with a dot also needs path-style addressing.", r.host)
	}
	if bucket == "" && (strings.HasPrefix(path, "/v1/") || strings.TrimSuffix(path, "/") == "/mcp" && h.IsPost()) { // a bucket's name has three letters or more
		return edge.KindOther, nil, nil
	}
	if bucket != "" {
		if t.Base != "" {
			return edge.KindOther, nil, api.Problemf(api.BadRequest, "With the bucket in the host's name, it is not clear whether %.3s starts the key: turn on your client's path-style addressing.", t.Base)
		}
		path, r.host = "/"+bucket+t.Whole, r.host[len(bucket)+1:]
	}
	r.mayBeRclone, r.NeedsKeepAlives = r.fromRclone || uploadsLikeRclone(h), r.fromRclone && h.ConnectionClose()
	if p := r.Parse(h, path, t.Query, r.endpoint.Server.NamingSoFar().Query); p != nil {
		if _, err := sigv4.Parse(h, t.Query); err != nil { // the parameters of another version of the signature look like operations
			p = api.Problemf(api.BadRequest, "The request was refused, because %v.", err)
		}
		return edge.KindOther, nil, p
	}
	r.Place = r.endpoint.Mounts.PlaceOf(r.host, r.Path())
	t.Path = edge.ShardsPath + url.PathEscape(r.Name())
	switch r.Operation {
	case GetObject, HeadObject:
		return edge.KindRead, readObject, nil
	case PutObject, CopyObject, DeleteObject:
		return edge.KindCommit, writeObject, nil
	case ListObjects:
		r.NeedsOwnTags = mayBeS3cmd(h)
		r.Inner = r.endpoint.Mounts.PlacesBeneath(r.host, r.FolderPath(), r.Place)
		return edge.KindList, listObjects, nil
	}
	return edge.KindOther, serveBucket, nil
}

// bucketIn returns the bucket that comes before one of the node's own names in a host's. Some SDKs put it there unless the
// endpoint is an address, and nothing else in a request shows that. So known is false for any other name that has room for one.
func bucketIn(c *edge.Config, host string) (bucket string, known bool) {
	const minBucketBytes = 3 // so s3.gate.example is an endpoint
	isOwn := func(name string) bool {
		return name == "localhost" || c.IsNamed(name) || name == identity.HostOf(c.OwnHost)
	}
	bucket, rest, dotted := strings.Cut(host, ".")
	if _, notIP := netip.ParseAddr(host); notIP == nil || !dotted || isOwn(host) {
		return "", true
	}
	return bucket, len(bucket) >= minBucketBytes && rest != "" && isOwn(rest)
}

func (r *front) Matched(x *edge.Exchange) *api.Problem {
	if r.fromRclone {
		r.startsOver = notesOf(x).startsOver(&r.Request)
	}
	closeIfNothingToContinue(x)
	noteTool(x)
	return nil
}

func (*front) Identified(x *edge.Exchange) *api.Problem {
	followCommand(x)
	return keepToSignature(x)
}

func (r *front) Failed(x *edge.Exchange, p *api.Problem) {
	if r.unmatched || x.Req.Conn().Surplus() {
		noteUnidentifiedWrite(x)
	}
	endToolWrite(x, p)
}

func (*front) Refuse(x *edge.Exchange, p *api.Problem) {
	if isPresigned(x) {
		p = forBearer(p)
	}
	x.Send(ContentType, beginError(x, p))
}

// closeIfNothingToContinue ends the connection of a request that has "Expect: 100-continue" and no body.
// boto3 sends that for an empty object. It gets no 100, and would then misread the connection's next answer.
func closeIfNothingToContinue(x *edge.Exchange) {
	if !x.Req.Unread() && len(x.Req.Header.Peek("Expect")) > 0 {
		x.Req.MakeLast()
	}
}

// beginError is BeginProblem for S3, and returns the body. Observers are shown the plain API's status.
func beginError(x *edge.Exchange, p *api.Problem) (body []byte) {
	if p.Status == http.StatusConflict {
		noteRejection(x)
	}
	p = frontOf(x).rejected.note(x, p)
	shown := *p
	shown.Status, body = frontOf(x).Error(p, &x.Caller.Outcome, x.Event.ID)
	x.BeginProblem(&shown)
	x.Event.Status = p.Status
	return body
}

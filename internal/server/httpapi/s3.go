package httpapi

// A request that is signed for S3 takes the steps of the plain request that does the same.
// Only the reading of its head and the form of its answer differ.

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/meaning"
	"readgate/internal/server/s3api"
	"readgate/internal/server/sigv4"
)

// An S3Endpoint is one node's front for S3.
type S3Endpoint struct {
	Server *edge.Server
	Mounts S3Mounts
	// ToolExit, if set, stands in for defaultToolExit; see gateway.Command.MaxExit.
	ToolExit time.Duration

	rclones rejectedRclones
}

// S3Mounts says which shards the objects at a host are.
type S3Mounts interface {
	PlaceOf(host, path string) s3api.Place
	// PlacesBeneath returns the paths beneath a folder's at which other places than its own begin.
	PlacesBeneath(host, path string, own s3api.Place) []string
}

// An s3Request is the edge.Front of one request, and has all that it has beyond a plain one.
type s3Request struct {
	edge.Plain
	s3api.Request
	endpoint  *S3Endpoint
	unmatched bool   // it was refused for its URL
	host      string // without the bucket

	// These are from the head, for the answer.
	part            s3api.Range
	ifRange         string
	unmodifiedSince time.Time
	wantsChecksum   bool
	fromRclone      bool
	mayBeRclone     bool // also under another name
	fromS3cmd       bool
	nameless        bool
	toolWrites      bool
	startsOver      bool
	setsTime        bool // see skipSettingTime

	undecided arrival.Sighting // see beginToolWrite
	rejected  rejectedUpload
}

func requestOf(x *edge.Exchange) *s3Request { return x.Front.(*s3Request) }

// gatewayOf does not need the request to have been identified.
func gatewayOf(x *edge.Exchange) api.Gateway { return x.Server().Config().Gateway }

// Match returns the route of a request, and false if that is not for S3.
func (e *S3Endpoint) Match(h *http1.Header, t *edge.Target) (edge.Route, bool) {
	if !sigv4.ForS3(h, t.Query) {
		return edge.Route{}, false
	}
	r := &s3Request{endpoint: e, host: t.Host(h), fromRclone: isRclone(h), fromS3cmd: isS3cmd(h), nameless: len(h.UserAgent()) == 0}
	kind, serve, p := r.match(h, t)
	if serve == nil && p == nil {
		return edge.Route{}, false
	}
	r.unmatched, t.Signed, t.Endpoint = p != nil, true, r.host
	t.KeyHeader = "Amz-Sdk-Invocation-Id" // an SDK gives each call an ID, which all its attempts have
	return edge.Route{Kind: kind, Serve: serve, Front: r, Problem: p}, true
}

// match returns neither a handler nor a problem if the request is for the plain API.
func (r *s3Request) match(h *http1.Header, t *edge.Target) (edge.Kind, edge.Handler, *api.Problem) {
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
	r.mayBeRclone, r.NeedsKeepAlives = r.fromRclone || uploadsLikeRclone(h), r.fromRclone && h.ConnectionClose() && !cfg.Gateway.BehindHTTPProxy()
	if p := r.Parse(h, path, t.Query, r.endpoint.Server.NamingSoFar().Query); p != nil {
		if _, err := sigv4.Parse(h, t.Query); err != nil { // the parameters of another version of the signature look like operations
			p = api.Problemf(api.BadRequest, "The request was refused, because %v.", err)
		}
		return edge.KindOther, nil, p
	}
	r.Place = r.endpoint.Mounts.PlaceOf(r.host, r.Path())
	t.Path = edge.ShardsPath + url.PathEscape(r.Name())
	switch r.Operation {
	case s3api.GetObject, s3api.HeadObject:
		return edge.KindRead, readObject, nil
	case s3api.PutObject, s3api.CopyObject, s3api.DeleteObject:
		return edge.KindCommit, writeObject, nil
	case s3api.ListObjects:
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

func (r *s3Request) Matched(x *edge.Exchange) *api.Problem {
	if r.fromRclone {
		r.startsOver = notesOf(x).startsOver(&r.Request)
	}
	closeIfNothingToContinue(x)
	followCommand(x)
	return nil
}

func (*s3Request) Identified(x *edge.Exchange) *api.Problem { return keepToSignature(x) }

func (r *s3Request) Failed(x *edge.Exchange, p *api.Problem) {
	if r.unmatched || x.Req.Conn().Surplus() {
		noteUnidentifiedWrite(x)
	}
	endToolWrite(x, p)
}

func (*s3Request) Refuse(x *edge.Exchange, p *api.Problem) {
	if isPresigned(x) {
		p = forBearer(p)
	}
	x.Send(s3api.ContentType, beginS3Error(x, p))
}

// closeIfNothingToContinue ends the connection of a request that has "Expect: 100-continue" and no body.
// boto3 sends that for an empty object. It gets no 100, and would then misread the connection's next answer.
func closeIfNothingToContinue(x *edge.Exchange) {
	if !x.Req.Unread() && len(x.Req.Header.Peek("Expect")) > 0 {
		x.Req.MakeLast()
	}
}

func readObject(x *edge.Exchange) (p *api.Problem) {
	r, h := requestOf(x), x.Req.Header
	if x.Event.Shard = r.Name(); !readgate.ValidShard(x.Event.Shard) { // clients look for a folder's marker
		return api.Absent(x.Event.Shard)
	}
	if r.part, p = r.Range(h); p != nil {
		return p
	}
	r.ifRange = string(h.Peek("If-Range"))
	read := edge.Read{Shard: x.Event.Shard, Glance: h.IsHead() || edge.IsGlance(h) && !r.part.IsSuffix(), Show: sendObject}
	if wanted := edge.ConditionOf(h); wanted != nil {
		read.Wanted = *wanted
	}
	if since := h.Peek("If-Unmodified-Since"); len(since) > 0 && read.Wanted.Match == nil {
		r.unmodifiedSince, _ = http.ParseTime(string(since)) // RFC 9110 says to ignore a malformed one
	}
	r.wantsChecksum = len(h.Peek("X-Amz-Checksum-Mode")) > 0
	return x.Read(read)
}

// sendObject answers a read. S3's clients take whatever comes for the range that they asked for, so that is obeyed.
func sendObject(x *edge.Exchange, doc readgate.ShownDocument) *api.Problem {
	r := requestOf(x)
	if notesOf(x).absent = ""; !doc.Exists {
		if r.fromRclone && doc.Version != 0 {
			notesOf(x).absent = x.Event.Shard
		}
		body := beginS3Error(x, api.Absent(x.Event.Shard))
		x.Answer.SetVersion(doc.Version)
		x.Send(s3api.ContentType, body)
		return nil
	}
	written, err := x.Caller.Gateway.Written(x.Ctx, x.Reading())
	if err != nil {
		x.Caller.Withhold()
		return api.ProblemOf(err)
	}
	if r.setsTime {
		return sendUnchanged(x, doc, written)
	}
	if r.ifRange != "" && strings.Trim(r.ifRange, `"`) != strconv.FormatUint(uint64(doc.Version), 10) {
		r.part = nil // neither a date nor a weak tag proves that the client's bytes are of this version
	}
	part, contentRange, p := r.part.Of(doc.Content)
	if !r.unmodifiedSince.IsZero() && written.Truncate(time.Second).After(r.unmodifiedSince) {
		p = api.Problemf(readgate.PreconditionFailed, "The object has changed since the time in If-Unmodified-Since: get it without that header.")
	}
	//sim:plant first-range-counts false 2
	if p != nil || len(part) < len(doc.Content) {
		x.Caller.Withhold() // the other ranges may come from another version, or never
	}
	if p != nil {
		return p
	}
	if contentRange == "" {
		x.BeginShard(http.StatusOK, doc.Version)
	} else {
		x.BeginShard(http.StatusPartialContent, doc.Version)
		x.Answer.Set("Content-Range", contentRange)
	}
	x.Answer.Set("Accept-Ranges", "bytes")
	x.Answer.Set("Last-Modified", written.UTC().Format(http.TimeFormat))
	if r.fromS3cmd {
		x.Answer.Set("X-Amz-Meta-S3cmd-Attrs", "md5:"+hex.EncodeToString(md5Of(x, doc.Content)))
	} else if r.fromRclone || x.Req.IsHead { // it asks by a HEAD, also under another name. With no sum, --checksum compares only sizes
		sum := md5Of(x, doc.Content)
		x.Answer.Set(rcloneSumHeader, base64.StdEncoding.EncodeToString(sum))
		x.Answer.Set(rcloneTime(written, sum))
	}
	if r.wantsChecksum && contentRange == "" {
		x.Answer.Set("X-Amz-Checksum-Crc32", s3api.Checksum(part))
	}
	x.Send(cmp.Or(doc.ContentType, edge.TextType), part)
	return nil
}

func writeObject(x *edge.Exchange) *api.Problem {
	writes := x.OneWrite()
	r, w := requestOf(x), &writes[0]
	var upload s3api.Upload
	x.Event.Shard, notesOf(x).absent = r.Name(), ""
	p := cmp.Or(x.Caller.HasSession(), upload.CheckHead(x.Req.Header), upload.NoteQuery(&r.Request))
	if p != nil {
		return p
	}
	w.Shard, w.Condition = x.Event.Shard, edge.ConditionOf(x.Req.Header)
	beginToolWrite(x)
	switch marker := r.CheckKey(); {
	case marker != nil && r.Operation == s3api.DeleteObject: // there never is one
		endToolWrite(x, nil)
		x.Begin(http.StatusNoContent)
		x.Send("", nil)
		return nil
	case marker != nil:
		return marker
	case r.Operation == s3api.DeleteObject:
		w.Kind, w.Trash = readgate.Delete, readgate.TrashUntilExpired // a tool may delete what it has not copied
	case r.Operation == s3api.CopyObject:
		p = readSource(x, w)
	default:
		p = readUpload(x, &upload, w)
	}
	if p != nil {
		return p
	} else if r.setsTime {
		return skipSettingTime(x)
	}
	return x.Commit(edge.Intent{Writes: writes, Show: sendWritten})
}

func readSource(x *edge.Exchange, w *readgate.Write) *api.Problem {
	path, retyped, p := s3api.Source(x.Req.Header)
	if p != nil {
		return p
	}
	if w.From = requestOf(x).endpoint.Mounts.PlaceOf(requestOf(x).host, path).Name(path); w.From == "" {
		return api.Problemf(api.BadName, "Nothing was written, because CopySource names a folder: copy each object by itself.")
	}
	w.FromCondition = edge.ConditionIn(x.Req.Header, "X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match")
	if retyped {
		w.ContentType = string(x.Req.Header.ContentType())
	}
	if w.From != w.Shard {
		return nil
	}
	requestOf(x).setsTime = requestOf(x).fromRclone && w.Condition == nil && w.FromCondition == nil
	if r := requestOf(x); !retyped || path != r.Path() { // S3 allows only that an object gets new metadata under its own name
		return api.Problemf(api.BadRequest, "Nothing was written, because this would copy an object to itself: 's3:/%.600s' is already at 's3:/%.600s', so do not delete it.", path, r.Path())
	}
	return nil
}

func readUpload(x *edge.Exchange, upload *s3api.Upload, w *readgate.Write) *api.Problem {
	body, p := x.ReadBody(upload.LimitBytes())
	if p != nil && p.Code == readgate.TooLarge {
		return edge.TooLarge(readgate.MaxShardBytes) // the client knows nothing of its library's framing
	} else if p != nil {
		return p
	}
	if len(body) == 0 && x.Req.Length == http1.Chunked {
		return meaning.SpentStream()
	}
	if !upload.HasDigests() && !upload.StatesLength() {
		if p = x.CheckWhole(body); p != nil {
			return p
		}
	}
	if len(body) > admission.SmallBytes { // its checksums take long
		x.BeforeLongWork()
	}
	w.ContentType = string(x.Req.Header.ContentType())
	if w.Content, p = upload.Content(body, x.Token.Chunks()); p != nil {
		return p
	}
	return requestOf(x).rejected.recall(x, w)
}

// sendWritten answers an accepted write.
func sendWritten(x *edge.Exchange, position readgate.Position) {
	endToolWrite(x, nil)
	status, contentType, body := http.StatusOK, s3api.ContentType, []byte(nil)
	switch requestOf(x).Operation {
	case s3api.DeleteObject:
		status, contentType = http.StatusNoContent, ""
	case s3api.CopyObject:
		body = s3api.Copied(position.Made(), time.Now())
	}
	if r := requestOf(x); r.fromS3cmd && r.Operation == s3api.PutObject { // it uploads again unless the tag is the MD5
		x.Begin(status)
		x.Answer.SetVersion(position.Made())
		x.Answer.SetReplayed(x.Caller.Outcome.Replayed)
		x.Answer.Set("ETag", `"`+hex.EncodeToString(md5Of(x, x.OneWrite()[0].Content))+`"`)
	} else {
		x.BeginAccepted(status, position)
	}
	x.Send(contentType, body)
}

func listObjects(x *edge.Exchange) *api.Problem {
	unseen := isUnseenListing(x)
	if requestOf(x).Sight == gateway.Unfollowed {
		x.Caller.Gateway = unfollowedRun{x.Caller.Gateway}
	}
	if p := reportDeleted(x); p != nil {
		return p
	}
	body, p := requestOf(x).List(x.Ctx, &x.Caller)
	if p != nil || unseen {
		x.Caller.Withhold()
	}
	if p == nil {
		x.Begin(http.StatusOK)
		x.Send(s3api.ContentType, body)
	}
	return p
}

// serveBucket answers what clients ask before they use a bucket. Like a folder, every one exists.
func serveBucket(x *edge.Exchange) *api.Problem {
	var answer []byte
	switch operation := requestOf(x).Operation; {
	case operation == s3api.GetBucketLocation:
		answer = []byte(s3api.Location)
	case operation == s3api.CreateBucket && x.Req.Unread():
		body, p := x.ReadBody(admission.SmallBytes)
		if p = cmp.Or(p, s3api.CheckCreateBucket(body)); p != nil {
			return p
		}
	}
	x.Begin(http.StatusOK)
	x.Send(s3api.ContentType, answer)
	return nil
}

// beginS3Error is beginProblem for S3, and returns the body. Observers are shown the plain API's status.
func beginS3Error(x *edge.Exchange, p *api.Problem) (body []byte) {
	if p.Status == http.StatusConflict {
		noteRejection(x)
	}
	p = requestOf(x).rejected.note(x, p)
	shown := *p
	shown.Status, body = requestOf(x).Error(p, &x.Caller.Outcome, x.Event.ID)
	x.BeginProblem(&shown)
	x.Event.Status = p.Status
	return body
}

package httpapi

// A request that is signed for S3 takes the steps of the plain request that does the same.
// Only the reading of its head and the form of its answer differ, and package s3api has those.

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
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
	"readgate/internal/server/meaning"
	"readgate/internal/server/s3api"
	"readgate/internal/server/sigv4"
)

// An s3Request is what an S3 request has beyond a plain one.
type s3Request struct {
	s3api.Request
	host string // without the bucket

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

// matchS3 is match for a request that is signed for S3. It leaves t.s3 nil if that is for the plain API.
func (c *conn) matchS3(h *http1.Header, t *target) (Kind, handler, *api.Problem) {
	cfg, path := &c.server.cfg, t.path
	r := &s3Request{host: t.host(h), fromRclone: isRclone(h), fromS3cmd: isS3cmd(h), nameless: len(h.UserAgent()) == 0}
	bucket, known := cfg.bucketIn(r.host)
	if !known {
		t.s3 = r
		return KindOther, nil, api.Problemf(api.BadRequest, "Nothing was done, because it is not clear whether the host %.80q starts with a bucket: "+
			"have the operator give the endpoint's own name, without a bucket, in --allowed-hosts. A bucket with a dot also needs path-style addressing.", r.host)
	}
	if bucket == "" && (strings.HasPrefix(path, "/v1/") || strings.TrimSuffix(path, "/") == "/mcp" && h.IsPost()) { // a bucket's name has three letters or more
		return KindOther, nil, nil
	}
	if t.s3 = r; bucket != "" {
		if t.base != "" {
			return KindOther, nil, api.Problemf(api.BadRequest, "With the bucket in the host's name, it is not clear whether %.3s starts the key: turn on your client's path-style addressing.", t.base)
		}
		path, r.host = "/"+bucket+t.whole, r.host[len(bucket)+1:]
	}
	r.mayBeRclone, r.NeedsKeepAlives = r.fromRclone || uploadsLikeRclone(h), r.fromRclone && h.ConnectionClose() && !cfg.Gateway.BehindHTTPProxy()
	if p := r.Parse(h, path, t.query, c.server.namingSoFar().Query); p != nil {
		if _, err := sigv4.Parse(h, t.query); err != nil { // the parameters of another version of the signature look like operations
			p = api.Problemf(api.BadRequest, "The request was refused, because %v.", err)
		}
		return KindOther, nil, p
	}
	r.Place = cfg.placeOf(r.host, r.Path())
	t.path = shardsPath + url.PathEscape(r.Name())
	switch r.Operation {
	case s3api.GetObject, s3api.HeadObject:
		return KindRead, (*exchange).readObject, nil
	case s3api.PutObject, s3api.CopyObject, s3api.DeleteObject:
		return KindCommit, (*exchange).writeObject, nil
	case s3api.ListObjects:
		r.NeedsOwnTags = mayBeS3cmd(h)
		for _, m := range mountsBeneath(cfg.ShardMounts, r.host, r.FolderPath(), r.Place) {
			r.Inner = append(r.Inner, m.Path)
		}
		return KindList, (*exchange).listObjects, nil
	}
	return KindOther, (*exchange).serveBucket, nil
}

// bucketIn returns the bucket that comes before one of the node's own names in a host's. Some SDKs put it there unless the
// endpoint is an address, and nothing else in a request shows that. So known is false for any other name that has room for one.
func (c *Config) bucketIn(host string) (bucket string, known bool) {
	const minBucketBytes = 3 // so s3.gate.example is an endpoint
	isOwn := func(name string) bool {
		return name == "localhost" || c.isNamed(name) || name == identity.HostOf(c.OwnHost)
	}
	bucket, rest, dotted := strings.Cut(host, ".")
	if _, notIP := netip.ParseAddr(host); notIP == nil || !dotted || isOwn(host) {
		return "", true
	}
	return bucket, len(bucket) >= minBucketBytes && rest != "" && isOwn(rest)
}

func (c *Config) placeOf(host, path string) s3api.Place {
	if m := mountOf(c.ShardMounts, host, path, false); m.Path != "" {
		return m.place()
	}
	return s3api.Unmounted
}

// closeIfNothingToContinue ends the connection of a request that has "Expect: 100-continue" and no body.
// boto3 sends that for an empty object. It gets no 100, and would then misread the connection's next answer.
func (x *exchange) closeIfNothingToContinue() {
	if !x.req.Unread() && len(x.req.Header.Peek("Expect")) > 0 {
		x.req.MakeLast()
	}
}

func (x *exchange) readObject() (p *api.Problem) {
	r, h := x.target.s3, x.req.Header
	if x.event.Shard = r.Name(); !readgate.ValidShard(x.event.Shard) { // clients look for a folder's marker
		return api.Absent(x.event.Shard)
	}
	if r.part, p = r.Range(h); p != nil {
		return p
	}
	r.ifRange = string(h.Peek("If-Range"))
	if wanted := x.condition(); wanted != nil {
		x.fetch.wanted = *wanted
	}
	if since := h.Peek("If-Unmodified-Since"); len(since) > 0 && x.fetch.wanted.Match == nil {
		r.unmodifiedSince, _ = http.ParseTime(string(since)) // RFC 9110 says to ignore a malformed one
	}
	r.wantsChecksum, x.fetch.glance = len(h.Peek("X-Amz-Checksum-Mode")) > 0, h.IsHead() || isGlance(h) && !r.part.IsSuffix()
	return x.inTurn(admission.ReadWork, (*exchange).beginRead)
}

// sendObject is sendShard for S3. Its clients take whatever comes for the range that they asked for, so that is obeyed.
func (x *exchange) sendObject(doc readgate.ShownDocument) *api.Problem {
	r := x.target.s3
	if x.conn.absent = ""; !doc.Exists {
		if r.fromRclone && doc.Version != 0 {
			x.conn.absent = x.event.Shard
		}
		body := x.beginS3Error(api.Absent(x.event.Shard))
		x.answer.setVersion(doc.Version)
		x.send(s3api.ContentType, body)
		return nil
	}
	written, err := x.caller.Gateway.Written(x.ctx, &x.fetch.reading)
	if err != nil {
		x.caller.Withhold()
		return api.ProblemOf(err)
	}
	if r.setsTime {
		return x.sendUnchanged(doc, written)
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
		x.caller.Withhold() // the other ranges may come from another version, or never
	}
	if p != nil {
		return p
	}
	if contentRange == "" {
		x.beginShard(http.StatusOK, doc.Version)
	} else {
		x.beginShard(http.StatusPartialContent, doc.Version)
		x.answer.Set("Content-Range", contentRange)
	}
	x.answer.Set("Accept-Ranges", "bytes")
	x.answer.Set("Last-Modified", written.UTC().Format(http.TimeFormat))
	if r.fromS3cmd {
		x.answer.Set("X-Amz-Meta-S3cmd-Attrs", "md5:"+hex.EncodeToString(x.md5Of(doc.Content)))
	} else if r.fromRclone || x.req.IsHead { // it asks by a HEAD, also under another name. With no sum, --checksum compares only sizes
		sum := x.md5Of(doc.Content)
		x.answer.Set(rcloneSumHeader, base64.StdEncoding.EncodeToString(sum))
		x.answer.Set(rcloneTime(written, sum))
	}
	if r.wantsChecksum && contentRange == "" {
		x.answer.Set("X-Amz-Checksum-Crc32", s3api.Checksum(part))
	}
	x.send(cmp.Or(doc.ContentType, textType), part)
	return nil
}

func (x *exchange) writeObject() *api.Problem {
	r, w := x.target.s3, &x.change.write[0]
	var upload s3api.Upload
	x.event.Shard, x.conn.absent = r.Name(), ""
	p := cmp.Or(x.caller.HasSession(), upload.CheckHead(x.req.Header), upload.NoteQuery(&r.Request))
	if p != nil {
		return p
	}
	w.Shard, w.Condition = x.event.Shard, x.condition()
	x.beginToolWrite()
	switch marker := r.CheckKey(); {
	case marker != nil && r.Operation == s3api.DeleteObject: // there never is one
		x.endToolWrite(nil)
		x.begin(http.StatusNoContent)
		x.send("", nil)
		return nil
	case marker != nil:
		return marker
	case r.Operation == s3api.DeleteObject:
		w.Kind, w.Trash = readgate.Delete, readgate.TrashUntilExpired // a tool may delete what it has not copied
	case r.Operation == s3api.CopyObject:
		p = x.readSource(w)
	default:
		p = x.readUpload(&upload, w)
	}
	if p != nil {
		return p
	} else if r.setsTime {
		return x.skipSettingTime()
	}
	return x.commit(x.change.write[:], "")
}

func (x *exchange) readSource(w *readgate.Write) *api.Problem {
	path, retyped, p := s3api.Source(x.req.Header)
	if p != nil {
		return p
	}
	if w.From = x.server.cfg.placeOf(x.target.s3.host, path).Name(path); w.From == "" {
		return api.Problemf(api.BadName, "Nothing was written, because CopySource names a folder: copy each object by itself.")
	}
	w.FromCondition = x.conditionIn("X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match")
	if retyped {
		w.ContentType = string(x.req.Header.ContentType())
	}
	if w.From != w.Shard {
		return nil
	}
	x.target.s3.setsTime = x.target.s3.fromRclone && w.Condition == nil && w.FromCondition == nil
	if r := x.target.s3; !retyped || path != r.Path() { // S3 allows only that an object gets new metadata under its own name
		return api.Problemf(api.BadRequest, "Nothing was written, because this would copy an object to itself: 's3:/%.600s' is already at 's3:/%.600s', so do not delete it.", path, r.Path())
	}
	return nil
}

func (x *exchange) readUpload(upload *s3api.Upload, w *readgate.Write) *api.Problem {
	body, p := x.readBody(upload.LimitBytes())
	if p != nil && p.Code == readgate.TooLarge {
		return tooLarge(readgate.MaxShardBytes) // the client knows nothing of its library's framing
	} else if p != nil {
		return p
	}
	if len(body) == 0 && x.req.Length == http1.Chunked {
		return meaning.SpentStream()
	}
	if !upload.HasDigests() && !upload.StatesLength() {
		if p = x.checkWhole(body); p != nil {
			return p
		}
	}
	if len(body) > admission.SmallBytes { // its checksums take long
		x.GoAlone()
		x.filing.noteWait(x)
	}
	w.ContentType = string(x.req.Header.ContentType())
	if w.Content, p = upload.Content(body, x.token.Chunks()); p != nil {
		return p
	}
	return x.target.s3.rejected.recall(x, w)
}

// sendWritten answers an accepted write.
func (x *exchange) sendWritten(position readgate.Position) {
	x.endToolWrite(nil)
	status, contentType, body := http.StatusOK, s3api.ContentType, []byte(nil)
	switch x.target.s3.Operation {
	case s3api.DeleteObject:
		status, contentType = http.StatusNoContent, ""
	case s3api.CopyObject:
		body = s3api.Copied(position.Made(), time.Now())
	}
	if r := x.target.s3; r.fromS3cmd && r.Operation == s3api.PutObject { // it uploads again unless the tag is the MD5
		x.begin(status)
		x.answer.setVersion(position.Made())
		x.answer.setReplayed(x.caller.Outcome.Replayed)
		x.answer.Set("ETag", `"`+hex.EncodeToString(x.md5Of(x.change.write[0].Content))+`"`)
	} else {
		x.beginAccepted(status, position)
	}
	x.send(contentType, body)
}

func (x *exchange) listObjects() *api.Problem {
	unseen := x.isUnseenListing()
	if x.target.s3.Sight == gateway.Unfollowed {
		x.caller.Gateway = unfollowedRun{x.caller.Gateway}
	}
	if p := x.reportDeleted(); p != nil {
		return p
	}
	body, p := x.target.s3.List(x.ctx, &x.caller)
	if p != nil || unseen {
		x.caller.Withhold()
	}
	if p == nil {
		x.begin(http.StatusOK)
		x.send(s3api.ContentType, body)
	}
	return p
}

// serveBucket answers what clients ask before they use a bucket. Like a folder, every one exists.
func (x *exchange) serveBucket() *api.Problem {
	var answer []byte
	switch operation := x.target.s3.Operation; {
	case operation == s3api.GetBucketLocation:
		answer = []byte(s3api.Location)
	case operation == s3api.CreateBucket && x.req.Unread():
		body, p := x.readBody(admission.SmallBytes)
		if p = cmp.Or(p, s3api.CheckCreateBucket(body)); p != nil {
			return p
		}
	}
	x.begin(http.StatusOK)
	x.send(s3api.ContentType, answer)
	return nil
}

// beginS3Error is beginProblem for S3, and returns the body. Observers are shown the plain API's status.
func (x *exchange) beginS3Error(p *api.Problem) (body []byte) {
	if p.Status == http.StatusConflict {
		x.noteRejection()
	}
	p = x.target.s3.rejected.note(x, p)
	shown := *p
	shown.Status, body = x.target.s3.Error(p, &x.caller.Outcome, x.event.ID)
	x.beginProblem(&shown)
	x.event.Status = p.Status
	return body
}

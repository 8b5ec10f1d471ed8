package s3api

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

func readObject(x *edge.Exchange) (p *api.Problem) {
	r, h := frontOf(x), x.Req.Header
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
	x.Caller.Dealt = r.part == nil && r.tolerance(h).marks
	return x.Read(read)
}

// sendObject answers a read. S3's clients take whatever comes for the range that they asked for, so that is obeyed.
func sendObject(x *edge.Exchange, doc readgate.ShownDocument) *api.Problem {
	r := frontOf(x)
	if notesOf(x).absent = ""; !doc.Exists {
		if r.fromRclone && doc.Version != 0 {
			notesOf(x).absent = x.Event.Shard
		}
		body := beginError(x, api.Absent(x.Event.Shard))
		x.Answer.SetVersion(doc.Version)
		x.Send(ContentType, body)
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
		x.Answer.Set("X-Amz-Checksum-Crc32", Checksum(part))
	}
	x.Send(cmp.Or(doc.ContentType, edge.TextType), part)
	return nil
}

func writeObject(x *edge.Exchange) *api.Problem {
	writes := x.OneWrite()
	r, w := frontOf(x), &writes[0]
	var upload Upload
	x.Event.Shard, notesOf(x).absent = r.Name(), ""
	p := cmp.Or(x.Caller.HasSession(), upload.CheckHead(x.Req.Header), upload.NoteQuery(&r.Request))
	if p != nil {
		return p
	}
	w.Shard, w.Condition = x.Event.Shard, edge.ConditionOf(x.Req.Header)
	beginToolWrite(x)
	switch marker := r.CheckKey(); {
	case marker != nil && r.Operation == DeleteObject: // there never is one
		endToolWrite(x, nil)
		x.Begin(http.StatusNoContent)
		x.Send("", nil)
		return nil
	case marker != nil:
		return marker
	case r.Operation == DeleteObject:
		//sim:plant s3-delete-skips-trash insert w.Kind = readgate.Delete; break
		w.Kind, w.Trash = readgate.Delete, readgate.TrashUntilExpired // a tool may delete what it has not copied
	case r.Operation == CopyObject:
		p = readSource(x, w)
	default:
		p = readUpload(x, &upload, w)
	}
	if p != nil {
		return p
	} else if r.setsTime {
		return skipSettingTime(x)
	}
	// Only a PutObject has a first line in which to echo a receipt.
	return x.Commit(edge.Intent{Writes: writes, Mute: !x.Caller.ReceiptInBody, Show: sendWritten})
}

func readSource(x *edge.Exchange, w *readgate.Write) *api.Problem {
	path, retyped, p := Source(x.Req.Header)
	if p != nil {
		return p
	}
	if w.From = frontOf(x).endpoint.Mounts.PlaceOf(frontOf(x).host, path).Name(path); w.From == "" {
		return api.Problemf(api.BadName, "Nothing was written, because CopySource names a folder: copy each object by itself.")
	}
	w.FromCondition = edge.ConditionIn(x.Req.Header, "X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match")
	if retyped {
		w.ContentType = string(x.Req.Header.ContentType())
	}
	if w.From != w.Shard {
		return nil
	}
	frontOf(x).setsTime = frontOf(x).fromRclone && w.Condition == nil && w.FromCondition == nil
	if r := frontOf(x); !retyped || path != r.Path() { // S3 allows only that an object gets new metadata under its own name
		return api.Problemf(api.BadRequest, "Nothing was written, because this would copy an object to itself: 's3:/%.600s' is already at 's3:/%.600s', so do not delete it.", path, r.Path())
	}
	return nil
}

func readUpload(x *edge.Exchange, upload *Upload, w *readgate.Write) *api.Problem {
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
	bears := frontOf(x).tolerance(x.Req.Header)
	if w.Exact = !bears.rewriting; bears.changes {
		w.Content = x.CutReceipt(w.Content)
	} else if api.HasReceipt(w.Content) && x.Caller.Gateway.ShowsChanges() {
		return api.Problemf(api.BadRequest, "Nothing was written, because the text begins with a receipt, which this tool cannot echo: get what has changed, and leave that line out.")
	}
	return frontOf(x).rejected.recall(x, w)
}

// sendWritten answers an accepted write.
func sendWritten(x *edge.Exchange, position readgate.Position) {
	endToolWrite(x, nil)
	status, contentType, body := http.StatusOK, ContentType, []byte(nil)
	switch frontOf(x).Operation {
	case DeleteObject:
		status, contentType = http.StatusNoContent, ""
	case CopyObject:
		body = Copied(position.Made(), time.Now())
	}
	if r := frontOf(x); r.fromS3cmd && r.Operation == PutObject { // it uploads again unless the tag is the MD5
		x.Begin(status)
		x.Answer.SetVersion(position.Made())
		x.Answer.SetReplayed(x.Caller.Outcome.Replayed)
		x.Answer.Set("ETag", `"`+hex.EncodeToString(md5Of(x, x.OneWrite()[0].Content))+`"`)
	} else if x.BeginAccepted(status, position); len(x.Caller.Outcome.Merged) > 0 {
		x.Answer.Set("ETag", mergedTag(position))
	}
	x.Send(contentType, body)
}

func listObjects(x *edge.Exchange) *api.Problem {
	unseen := isUnseenListing(x)
	if frontOf(x).Sight == gateway.Unfollowed {
		x.Caller.Gateway = unfollowedRun{x.Caller.Gateway}
	}
	if p := reportDeleted(x); p != nil {
		return p
	}
	body, p := frontOf(x).List(x.Ctx, &x.Caller)
	if p != nil || unseen {
		x.Caller.Withhold()
	}
	if p == nil {
		x.Begin(http.StatusOK)
		x.Send(ContentType, body)
	}
	return p
}

// serveBucket answers what clients ask before they use a bucket. Like a folder, every one exists.
func serveBucket(x *edge.Exchange) *api.Problem {
	var answer []byte
	switch operation := frontOf(x).Operation; {
	case operation == GetBucketLocation:
		answer = []byte(Location)
	case operation == CreateBucket && x.Req.Unread():
		body, p := x.ReadBody(admission.SmallBytes)
		if p = cmp.Or(p, CheckCreateBucket(body)); p != nil {
			return p
		}
	}
	x.Begin(http.StatusOK)
	x.Send(ContentType, answer)
	return nil
}

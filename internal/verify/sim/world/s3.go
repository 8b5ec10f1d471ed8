package world

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/history"
)

// s3Share is the chance that a request which S3 has too is sent that way. Copies of one commit may differ in that.
const s3Share = 0.15

// s3Bucket has every shard.
var s3Bucket = httpapi.ShardMount{Path: "/all/"}

// mayBeS3 reports whether an S3 request does the same as r.
func (r *request) mayBeS3() bool {
	return strings.HasPrefix(r.target, shardsPath) && r.method != http.MethodPatch && !r.op.Asks && (r.headers == "" || strings.HasPrefix(r.headers, "If-"))
}

// s3Head returns the start of the request's head. The nodes need no token, so any signature will do.
func (r *request) s3Head(session string) []byte {
	text := fmt.Appendf(nil, "%s %s%s HTTP/1.1\r\nHost: readgate\r\n%s", r.method, s3Bucket.Path, strings.TrimPrefix(r.target, shardsPath), r.headers)
	now := time.Now().UTC()
	text = fmt.Appendf(text, "X-Amz-Date: %s\r\nX-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\n", now.Format("20060102T150405Z"))
	text = fmt.Appendf(text, "Authorization: AWS4-HMAC-SHA256 Credential=%s/%s/us-east-1/s3/aws4_request, SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature=%064d\r\n",
		session, now.Format("20060102"), 0)
	if r.op.Key != "" {
		text = fmt.Appendf(text, "Amz-Sdk-Invocation-Id: %s\r\n", r.op.Key)
	}
	return text
}

var plainCodes = map[string]string{
	"NoSuchKey": "not_found", "SlowDown": "overloaded", "ServiceUnavailable": "unavailable", "PreconditionFailed": "precondition_failed",
	"SessionPruned": "session_pruned", "KeyExpired": "key_expired", "KeyReused": "key_reused",
}

// unwrapS3 gives an op the status, and returns the body, that a plain answer would have. It also returns the reads that a listing makes of its objects.
func unwrapS3(op *history.Op, version uint64, answer []byte) (body []byte, glances []history.Op) {
	var fields struct {
		Code, Problem string
		Contents      []struct{ Key, ETag string }
	}
	succeeded := op.Status < http.StatusBadRequest
	switch {
	case succeeded && op.Kind == history.Commit:
		op.Status = http.StatusOK
		return marshal(object{"position": version}), nil
	case op.Status == http.StatusPartialContent:
		op.Status = http.StatusOK
		return answer, nil
	case succeeded && op.Kind == history.Get, op.Kind == history.Head:
		return answer, nil
	}
	if must(0, xml.Unmarshal(answer, &fields)); fields.Code == "SlowDown" {
		op.Status = http.StatusTooManyRequests
	}
	if fields.Problem != "" {
		return []byte(fields.Problem), nil
	}
	var names []string
	for _, o := range fields.Contents {
		version := readgate.Position(must(strconv.ParseUint(strings.Trim(o.ETag, `"`), 10, 64)))
		names, glances = append(names, o.Key), append(glances, history.Op{Kind: history.Head, Shard: o.Key, Version: version, Status: http.StatusOK})
	}
	if succeeded {
		return marshal(object{"shards": names}), glances
	}
	return marshal(object{"code": cmp.Or(plainCodes[fields.Code], fields.Code)}), nil
}

// getFirstRange asks for the start of a shard, as a downloader does that takes it in parts.
func (u *unseeing) getFirstRange() {
	r := readRequest(history.Head, u.fetched) // which is how it counts
	r.method, r.headers, r.s3 = http.MethodGet, "Range: bytes=0-3\r\n", true
	u.send(r)
	u.put(u.target)
}

// relyOnSize plays a session that knows of a shard only from an S3 listing, which shows its size. A teammate writes it meanwhile, or afterwards.
func (w *world) relyOnSize() {
	folder := w.unique("sizes") + "/"
	lister, teammate := &client{world: w, session: w.unique("lister")}, &client{world: w, session: w.unique("teammate")}
	teammate.put(folder + "a")
	var writing sync.WaitGroup
	writing.Go(func() {
		teammate.read(history.Get, folder+"a")
		time.Sleep(spread(time.Microsecond, 100*time.Millisecond))
		teammate.put(folder + "a")
	})
	x := lister.send(request{op: history.Op{Kind: history.List, Shard: folder}, method: http.MethodGet, target: "?list-type=2&prefix=" + folder, s3: true})
	if writing.Wait(); x.Status == http.StatusOK { // or else the history would lack the objects that it has read
		w.reach("objects listed by S3")
		lister.put(folder + "plan")
	}
}

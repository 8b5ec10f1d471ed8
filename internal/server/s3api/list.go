package s3api

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

// maxKeys is S3's limit for a page.
const maxKeys = 1000

type listResult struct {
	XMLName                                  xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix                             string
	Delimiter, EncodingType                  string `xml:",omitempty"`
	Marker, NextMarker                       string `xml:",omitempty"`
	StartAfter                               string `xml:",omitempty"`
	ContinuationToken, NextContinuationToken string `xml:",omitempty"`
	KeyCount, MaxKeys                        int
	IsTruncated                              bool
	Contents                                 []object
	CommonPrefixes                           []commonPrefix
}

type object struct {
	Key, LastModified, ETag string
	Size                    int
	StorageClass            string
}

type commonPrefix struct{ Prefix string }

// encode returns a key as the client has asked for it.
func (l *listResult) encode(key string) string {
	if l.EncodingType == "" {
		return key
	}
	return keyEscapes.Replace(url.QueryEscape(key))
}

var keyEscapes = strings.NewReplacer("+", "%20", "%2F", "/")

// List answers ListObjects or ListObjectsV2. If it fails, the caller must withhold what has been read.
//
// It is recorded as a listing of the folder in which the prefix lies. That covers the names. But S3 also shows each
// object's size, date and tag, by which an agent can tell its version, so each object counts as read, like a HEAD.
func (r *Request) List(ctx context.Context, caller *api.Caller) ([]byte, *api.Problem) {
	l := listResult{Name: r.Bucket, EncodingType: r.query.Get("encoding-type"), Delimiter: r.query.Get("delimiter"), ContinuationToken: r.query.Get("continuation-token")}
	l.Prefix, l.Marker, l.StartAfter = l.encode(r.Key), l.encode(r.query.Get("marker")), l.encode(r.query.Get("start-after"))
	request, p := r.listRequest()
	if p != nil {
		return nil, p
	}
	if l.MaxKeys = request.Limit; l.MaxKeys == 0 || !mayStartName(r.Name()) {
		return marshal(l), nil // which is so for ever, and needs no record
	}
	mounted, p := r.mountedFolders(request)
	if p != nil {
		return nil, p
	}
	request.Limit = max(1, request.Limit-len(mounted))
	page, p := caller.Page(ctx, request)
	if p != nil {
		return nil, p
	}
	if l.IsTruncated = page.More && len(page.Shards) > 0; mounted != nil {
		page.Shards = withFolders(page.Shards, mounted, l.IsTruncated)
	}
	if l.EncodingType == "" && slices.ContainsFunc(page.Shards, func(name string) bool { return strings.ContainsFunc(r.keyOf(name), notInXML) }) {
		return nil, api.Problemf(api.BadRequest, "A key here has a character that XML cannot hold: list with EncodingType set to url, which for rclone is --s3-list-url-encode true.")
	}
	if p := r.describe(ctx, caller, page, &l); p != nil {
		return nil, p
	}
	if l.IsTruncated {
		if last := r.keyOf(page.Shards[len(page.Shards)-1]); r.query.Has("list-type") {
			l.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last))
		} else {
			l.NextMarker = l.encode(last)
		}
	}
	l.KeyCount = len(l.Contents) + len(l.CommonPrefixes)
	return marshal(l), nil
}

// notInXML reports whether XML 1.0 lacks a character, even as a reference.
func notInXML(c rune) bool {
	return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xFFFE || c == 0xFFFF
}

// BeginsListing reports whether the request is for a listing's first page.
func (r *Request) BeginsListing() bool {
	return r.Operation == ListObjects && r.query.Get("continuation-token") == "" && r.query.Get("marker") == ""
}

// IsShallow reports whether a listing leaves out what is in subfolders.
func (r *Request) IsShallow() bool { return r.query.Get("delimiter") != "" }

func mayStartName(start string) bool {
	return readgate.ValidShard(start) || readgate.ValidShard(start+"x")
}

func (r *Request) keyOf(name string) string { return r.Place.pathOf(name)[len(r.Bucket)+len("//"):] }

func (r *Request) listRequest() (request gateway.ListRequest, _ *api.Problem) {
	limit, err := strconv.ParseUint(cmp.Or(r.query.Get("max-keys"), strconv.Itoa(maxKeys)), 10, 64)
	if err != nil {
		return request, api.Problemf(api.BadRequest, "MaxKeys must be a whole number from 0 up: fix it or leave it out.")
	}
	resumed, err := base64.RawURLEncoding.DecodeString(r.query.Get("continuation-token"))
	if err != nil || len(resumed) > 0 && !strings.HasPrefix(string(resumed), r.Key) {
		return request, api.Problemf(api.BadRequest, "The ContinuationToken is not from a listing of this prefix: send the last page's NextContinuationToken, or none.")
	}
	delimiter := r.query.Get("delimiter")
	if delimiter != "" && delimiter != "/" {
		return request, notImplemented("The only Delimiter here is a slash: use that, or none.")
	}
	start := r.Name()
	request = gateway.ListRequest{Prefix: start[:strings.LastIndexByte(start, '/')+1], Limit: int(min(limit, maxKeys)), Shallow: delimiter != "", Sight: r.Sight}
	if start != request.Prefix {
		request.Stem = start
	}
	switch after := cmp.Or(string(resumed), r.query.Get("start-after"), r.query.Get("marker")); {
	case after < r.Key, after == r.Key && request.Stem == "":
	case !strings.HasPrefix(after, r.Key):
		request.Limit = 0 // no key with the prefix follows it
	case len(after) > 2*readgate.MaxNameBytes:
		return request, api.Problemf(api.BadRequest, "The key to start after is longer than any here: give a key from a listing.")
	case request.Shallow:
		rest := after[len(r.Key):]
		if slash := strings.IndexByte(rest, '/'); slash >= 0 { // its subfolder comes before it
			rest = rest[:slash+1]
		}
		request.After = gateway.Beyond(start + rest)
	default:
		request.After = start + after[len(r.Key):]
	}
	return request, nil
}

// describe adds a page's objects and subfolders to a result.
func (r *Request) describe(ctx context.Context, caller *api.Caller, page gateway.Page, l *listResult) *api.Problem {
	var shards []string
	for _, name := range page.Shards {
		if strings.HasSuffix(name, "/") {
			l.CommonPrefixes = append(l.CommonPrefixes, commonPrefix{l.encode(r.keyOf(name))})
		} else {
			shards = append(shards, name)
		}
	}
	if shards == nil {
		return nil
	}
	changes, p := caller.Glance(ctx, shards, page.Position)
	for i, c := range changes {
		l.Contents = append(l.Contents, object{l.encode(r.keyOf(shards[i])), date(c.Time), r.listedTag(shards[i], c.Version), c.Bytes, "STANDARD"})
	}
	return p
}

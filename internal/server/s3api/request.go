package s3api

import (
	"net/url"
	"slices"
	"strings"

	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// An Operation is named as in S3's reference.
type Operation string

// The operations that are served.
const (
	GetObject         Operation = "GetObject"
	HeadObject        Operation = "HeadObject"
	PutObject         Operation = "PutObject"
	CopyObject        Operation = "CopyObject"
	DeleteObject      Operation = "DeleteObject"
	ListObjects       Operation = "ListObjects" // and its V2
	HeadBucket        Operation = "HeadBucket"
	CreateBucket      Operation = "CreateBucket"
	GetBucketLocation Operation = "GetBucketLocation"
)

// parameters are those that an operation obeys. Any other may make it another operation, as ?tagging does.
var parameters = map[Operation][]string{
	GetObject:         {"partNumber"},
	HeadObject:        {"partNumber"},
	PutObject:         append([]string{"x-amz-sdk-checksum-algorithm"}, sumParameters...),
	GetBucketLocation: {"location"},
	ListObjects:       {"list-type", "prefix", "delimiter", "max-keys", "marker", "start-after", "continuation-token", "encoding-type", "fetch-owner"},
}

// sumParameters are the headers for checksums, which presigning moves to the query.
var sumParameters = []string{"x-amz-checksum-crc32", "x-amz-checksum-crc32c", "x-amz-checksum-crc64nvme", "x-amz-checksum-sha1", "x-amz-checksum-sha256"}

// ofAnyOperation are the parameters of a presigned URL, and the operation's name, which some SDKs add.
var ofAnyOperation = []string{
	"x-id", "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature",
	"X-Amz-Security-Token", "X-Amz-Content-Sha256", "X-Amz-Checksum-Mode", "x-amz-checksum-mode",
}

// A Place says which shards some objects are. An object's path is /bucket/key.
type Place struct {
	Path   string // with a slash at each end
	Folder string
}

// Unmounted is the place of a bucket that no mount covers. It is the top folder of its name.
var Unmounted = Place{Path: "/"}

// Name returns the shard, or the start of some, that a path beneath the place stands for.
func (p Place) Name(path string) string { return p.Folder + path[len(p.Path):] }

// pathOf is the reverse of Name. It also takes a shard that lies elsewhere.
func (p Place) pathOf(name string) string {
	if rest, ok := strings.CutPrefix(name, p.Folder); ok {
		return p.Path + rest
	}
	return "/" + name
}

// A Request is what an S3 request's first line asks for.
type Request struct {
	Operation   Operation
	Bucket, Key string // a listing's key is its prefix
	Place       Place
	Inner       []string // the paths beneath a listing's folder at which other places begin
	// NeedsKeepAlives is set if the client is an rclone that keeps no connection, so that its listings replace nothing.
	NeedsKeepAlives bool
	Sight           gateway.Sight // of a listing
	// NeedsOwnTags is set if the client takes listed objects that have one tag for copies of each other.
	NeedsOwnTags bool
	query        url.Values
}

// Path returns /bucket/key.
func (r *Request) Path() string { return "/" + r.Bucket + "/" + r.Key }

// FolderPath returns the path of the folder in which the key lies.
func (r *Request) FolderPath() string {
	path := r.Path()
	return path[:strings.LastIndexByte(path, '/')+1]
}

// Name returns the shard that the request is for, once its place is set.
func (r *Request) Name() string { return r.Place.Name(r.Path()) }

// Parse fills in all but the place. The path starts with the bucket, and is percent-encoded.
// sessionParameter is the query's parameter that names the session, if any does.
func (r *Request) Parse(h *http1.Header, path, query, sessionParameter string) (p *api.Problem) {
	defer api.Recover(&p)
	path, err := url.PathUnescape(path)
	if err == nil && query != "" {
		r.query, err = url.ParseQuery(query)
	}
	if err != nil {
		return api.Problemf(api.BadRequest, "The URL is not rightly percent-encoded: write %% as %%25, and a semicolon in the query as %%3B.")
	}
	r.Bucket, r.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	r.Operation = r.operation(h)
	named := r.query.Get("x-id")
	if r.Bucket == "" && r.query.Has("list-type") || r.Key == "" && strings.HasSuffix(named, "Object") {
		return errBucketInHost()
	}
	for name := range r.query {
		if name != sessionParameter && !slices.Contains(ofAnyOperation, name) && !slices.Contains(parameters[r.Operation], name) {
			return notServed("?" + name)
		}
	}
	if r.Operation == "" {
		return notServed(string(h.Method()) + " " + path)
	}
	if r.Operation == ListObjects {
		r.Key = r.query.Get("prefix")
	}
	return nil
}

func (r *Request) operation(h *http1.Header) Operation {
	switch object := r.Key != ""; {
	case r.Bucket == "":
	case object && h.IsGet():
		return GetObject
	case object && h.IsHead():
		return HeadObject
	case object && h.IsPut() && len(h.PeekAll(copySource)) > 0:
		return CopyObject
	case object && h.IsPut():
		return PutObject
	case object && h.IsDelete():
		return DeleteObject
	case h.IsGet() && r.query.Has("location"):
		return GetBucketLocation
	case h.IsGet():
		return ListObjects
	case h.IsHead():
		return HeadBucket
	case h.IsPut():
		return CreateBucket
	}
	return ""
}

func errBucketInHost() *api.Problem {
	return api.Problemf(api.BadRequest, "Nothing was done, because the path does not start with a bucket: turn on your client's path-style addressing, "+
		"or have the operator list the endpoint's host in --allowed-hosts.")
}

// CheckCreateBucket refuses a body that shows the request to be a PutObject whose bucket is in an unknown host's name.
func CheckCreateBucket(body []byte) (p *api.Problem) {
	defer api.Recover(&p)
	if len(body) > 0 && !strings.Contains(string(body), "<CreateBucketConfiguration") {
		return errBucketInHost()
	}
	return nil
}

package objects

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partBytes is the memory that a stream takes. S3 allows 10,000 parts, so an object can have 640 GB.
	partBytes = 64 << 20
	// abandonedAfter is the age from which an unfinished upload counts as having no writer.
	abandonedAfter = 24 * time.Hour
	// roleQuery has credentials come from the host's or the pod's role. Without it no metadata service is ever called.
	roleQuery = "credentials=role"
)

type bucket struct {
	client       *minio.Client
	name, prefix string
}

// newBucket takes the endpoint, the region and the credentials from where AWS's own tools do.
func newBucket(address string) (Store, error) {
	u, err := url.Parse(address)
	if err != nil || u.User != nil || u.Port() != "" || u.Fragment != "" || s3utils.CheckValidBucketName(u.Host) != nil || u.RawQuery != "" && u.RawQuery != roleQuery {
		return nil, errors.New("a bucket's address is s3://BUCKET/PREFIX, perhaps with ?" + roleQuery + "; the server goes in $AWS_ENDPOINT_URL")
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("$AWS_ENDPOINT_URL must look like https://host or http://host:port")
	}
	keys := credentials.NewIAM("")
	if u.RawQuery != roleQuery {
		keys = credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)})
		if found, err := keys.GetWithContext(nil); err != nil || found.SignerType.IsAnonymous() {
			return nil, errors.New("found no credentials for S3: set $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, or $AWS_PROFILE, or add ?" + roleQuery + " to the address")
		}
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Transport: progressTransport{transport},
	})
	return bounded{&bucket{client, u.Host, strings.Trim(u.Path, "/")}}, err
}

// A progressTransport counts as progress every byte of a body that is sent or received.
type progressTransport struct{ http.RoundTripper }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if body := request.Body; body != nil && body != http.NoBody {
		request = request.WithContext(ctx)
		request.Body = readCloser{progressReader{ctx, body}, body}
	}
	answer, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		answer.Body = readCloser{progressReader{ctx, answer.Body}, answer.Body}
	}
	return answer, err
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// checked has the server test what it gets against an MD5, which every kind of server knows. That makes signing the content needless.
var checked = minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, PartSize: partBytes}

func (b *bucket) put(ctx context.Context, name string, content io.Reader, size int64) (Object, error) {
	info, err := b.client.PutObject(ctx, b.name, b.key(name), content, size, checked)
	return Object{name, info.Size, info.ETag}, err
}

func (b *bucket) open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		_ = options.SetRange(offset, 0) // which is valid
	}
	body, _, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case code == minio.InvalidRange: // the download broke after its last byte
		return http.NoBody, nil
	case err != nil || header.Get("Content-Range") != "":
		return body, err
	}
	if _, err := io.CopyN(io.Discard, body, offset); err != nil { // HTTP lets a server ignore a range
		return nil, errors.Join(err, body.Close())
	}
	return body, nil
}

func (b *bucket) list(ctx context.Context, dir, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.key(dir) + "/"}
		if after != "" {
			options.StartAfter = options.Prefix + after
		}
		for o := range b.client.ListObjectsIter(ctx, b.name, options) {
			if !yield(Object{dir + "/" + strings.TrimPrefix(o.Key, options.Prefix), o.Size, o.ETag}, o.Err) || o.Err != nil {
				return
			}
		}
	}
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
}

func (b *bucket) sweep(ctx context.Context, dir string, ours func(name string) bool) (err error) {
	for upload := range b.client.ListIncompleteUploads(ctx, b.name, b.key(dir)+"/", true) {
		abandoned := !upload.Initiated.IsZero() && time.Since(upload.Initiated) > abandonedAfter
		if err = cmp.Or(err, upload.Err); err == nil && abandoned && ours(dir+strings.TrimPrefix(upload.Key, b.key(dir))) {
			err = minio.Core{Client: b.client}.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)
		}
	}
	return err
}

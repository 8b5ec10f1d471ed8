package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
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
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return &bucket{client, u.Host, strings.Trim(u.Path, "/")}, err
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// checked has the server test what it gets against an MD5, which every kind of server knows. That makes signing the content needless.
var checked = minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, PartSize: partBytes}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	_, err := b.client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(content), int64(len(content)), checked)
	return err
}

func (b *bucket) Stream(ctx context.Context, name string, write func(io.Writer) error) error {
	from, to := io.Pipe()
	stored := make(chan error)
	go func() {
		_, err := b.client.PutObject(ctx, b.name, b.key(name), from, -1, checked)
		from.CloseWithError(err)
		stored <- err
	}()
	err := write(to)
	if err != nil { // not with err itself: the library takes io.ErrUnexpectedEOF for the end
		to.CloseWithError(errors.New("the writer gave up"))
	}
	to.Close()
	return cmp.Or(err, <-stored)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return body, err
}

func (b *bucket) List(ctx context.Context, dir, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.key(dir) + "/"}
		if after != "" {
			options.StartAfter = options.Prefix + after
		}
		for o := range b.client.ListObjectsIter(ctx, b.name, options) {
			if !yield(Object{dir + "/" + strings.TrimPrefix(o.Key, options.Prefix), o.Size}, o.Err) || o.Err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil { // the library then ends a list early
			yield(Object{}, err)
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
}

func (b *bucket) Sweep(ctx context.Context, dir string) (err error) {
	for upload := range b.client.ListIncompleteUploads(ctx, b.name, b.key(dir)+"/", true) {
		if err = cmp.Or(err, upload.Err); err == nil && !upload.Initiated.IsZero() && time.Since(upload.Initiated) > abandonedAfter {
			err = minio.Core{Client: b.client}.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)
		}
	}
	return err
}

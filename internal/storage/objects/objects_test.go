package objects_test

import (
	"errors"
	"io"
	"io/fs"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"readgate/internal/storage/objects"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serveBucket has s3://backups lead to a server in this process.
func serveBucket(t *testing.T) {
	backend := s3mem.New()
	must(t, backend.CreateBucket("backups"))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret",
		"AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_CONFIG_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

func TestAFolderAndABucketBehaveAlike(t *testing.T) {
	serveBucket(t)
	for _, address := range []string{filepath.Join(t.TempDir(), "new", "place"), "S3://backups/site one/é/", "s3://backups"} {
		ctx := t.Context()
		store, err := objects.At(address)
		must(t, err)
		wantList := func(after string, want ...objects.Object) {
			t.Helper()
			var got []objects.Object
			for o, err := range store.List(ctx, "d", after) {
				must(t, err)
				got = append(got, o)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s after %q has %v, want %v", address, after, got, want)
			}
		}
		stream := func(name string, failure error) error {
			return store.Stream(ctx, name, func(w io.Writer) error {
				_, _ = io.WriteString(w, "streamed")
				return failure
			})
		}
		wantList("")
		must(t, store.Put(ctx, "d/2", []byte("two")))
		must(t, store.Put(ctx, "dd/3", []byte("elsewhere")))
		must(t, stream("d/1", nil))
		if err := stream("d/cut", io.ErrUnexpectedEOF); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%s: a stream that failed gave %v", address, err)
		}
		wantList("", objects.Object{Name: "d/1", Bytes: 8}, objects.Object{Name: "d/2", Bytes: 3})
		wantList("1", objects.Object{Name: "d/2", Bytes: 3})
		body, err := store.Open(ctx, "d/1")
		must(t, err)
		if got, err := io.ReadAll(body); string(got) != "streamed" || errors.Join(err, body.Close()) != nil {
			t.Errorf("%s: read %q, %v", address, got, err)
		}
		must(t, errors.Join(store.Delete(ctx, "d/1"), store.Delete(ctx, "d/1"), store.Sweep(ctx, "d")))
		if _, err := store.Open(ctx, "d/1"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: opening what was deleted gave %v", address, err)
		}
	}
}

func TestSweepTakesOnlyUnfinishedFilesThatHaveStoppedGrowing(t *testing.T) {
	dir := t.TempDir()
	for name, age := range map[string]time.Duration{".dead": time.Hour, ".growing": 0, "whole": time.Hour} {
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		must(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-age)))
	}
	store, err := objects.At(filepath.Dir(dir))
	must(t, err)
	must(t, store.Sweep(t.Context(), filepath.Base(dir)))
	if left, _ := fs.Glob(os.DirFS(dir), "*"); !slices.Equal(left, []string{".growing", "whole"}) {
		t.Errorf("left %v", left)
	}
}

func TestABadAddressIsRefusedWithItsCause(t *testing.T) {
	serveBucket(t)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SECRET_KEY", "")
	for address, want := range map[string]string{
		"": "name a folder", "gs://backups": "name a folder", "s3://": "s3://BUCKET/PREFIX", "s3://localhost:9000/backups": "AWS_ENDPOINT_URL",
		"s3://id:hush@backups": "s3://BUCKET/PREFIX", "s3://backups?region=x": "s3://BUCKET/PREFIX", "s3://backups": "no credentials",
	} {
		if _, err := objects.At(address); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%q gave %v, want %q", address, err, want)
		}
	}
}

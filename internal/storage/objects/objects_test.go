package objects_test

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
func serveBucket(t *testing.T, before ...func(http.ResponseWriter, *http.Request) http.ResponseWriter) {
	backend := s3mem.New()
	must(t, backend.CreateBucket("backups"))
	s3 := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, meddle := range before {
			w = meddle(w, r)
		}
		s3.ServeHTTP(w, r)
	}))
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
		var two objects.Object
		wantList := func(after string, want ...objects.Object) {
			t.Helper()
			var got []objects.Object
			for o, err := range store.List(ctx, "d", after) {
				must(t, err)
				if o.Name == two.Name && o != two || o.Tag == "" {
					t.Errorf("%s lists %v, after it stored %v", address, o, two)
				}
				got = append(got, objects.Object{Name: o.Name, Bytes: o.Bytes})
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
		two, err = store.Put(ctx, "d/2", []byte("two"))
		must(t, err)
		_, err = store.Put(ctx, "dd/3", []byte("elsewhere"))
		must(t, err)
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
		must(t, errors.Join(store.Delete(ctx, "d/1"), store.Delete(ctx, "d/1"), store.Sweep(ctx, "d", func(string) bool { return true })))
		if _, err := store.Open(ctx, "d/1"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: opening what was deleted gave %v", address, err)
		}
	}
}

// A cutWriter breaks its connection after the first bytes of a body.
type cutWriter struct {
	http.ResponseWriter
	after int
}

func (w cutWriter) Write(p []byte) (int, error) {
	if len(p) <= w.after {
		return w.ResponseWriter.Write(p)
	}
	_, _ = w.ResponseWriter.Write(p[:w.after])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestADownloadGoesOnWhereItsConnectionBroke(t *testing.T) {
	const text = "a text of some thirty letters."
	for _, ranges := range []bool{true, false} {
		serveBucket(t, func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
			if !ranges && r.Header.Get("Range") != "" {
				r.Header.Del("Range")
			} else if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/d/1") {
				return cutWriter{w, 4}
			}
			return w
		})
		store, err := objects.At("s3://backups")
		must(t, err)
		_, err = store.Put(t.Context(), "d/1", []byte(text))
		must(t, err)
		body, err := store.Open(t.Context(), "d/1")
		must(t, err)
		if got, err := io.ReadAll(body); string(got) != text || errors.Join(err, body.Close()) != nil {
			t.Errorf("with ranges %t: read %q, %v", ranges, got, err)
		}
	}
}

func TestSweepTakesOnlyOurUnfinishedFilesThatHaveStoppedGrowing(t *testing.T) {
	dir := t.TempDir()
	for name, age := range map[string]time.Duration{
		".ours14711": time.Hour, ".ours14712": 0, "ours1": time.Hour, ".ours1.Xy3z1A": time.Hour, ".gitkeep": time.Hour, ".nfs0001": time.Hour,
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		must(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-age)))
	}
	store, err := objects.At(filepath.Dir(dir))
	must(t, err)
	must(t, store.Sweep(t.Context(), filepath.Base(dir), func(name string) bool { return name == filepath.Base(dir)+"/ours1" }))
	if left, _ := fs.Glob(os.DirFS(dir), "*"); !slices.Equal(left, []string{".gitkeep", ".nfs0001", ".ours1.Xy3z1A", ".ours14712", "ours1"}) {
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

func TestAListOfAFoldersEndKeepsNothingOfTheOtherFiles(t *testing.T) {
	const files = 2000
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "d"), 0o700))
	for i := range files {
		must(t, os.WriteFile(filepath.Join(dir, "d", strconv.Itoa(1000+i)), nil, 0o600))
	}
	store, err := objects.At(dir)
	must(t, err)
	var got []string
	allocations := testing.AllocsPerRun(5, func() {
		got = nil
		for o, err := range store.List(t.Context(), "d", "2996") {
			must(t, err)
			got = append(got, o.Name)
		}
	})
	if !slices.Equal(got, []string{"d/2997", "d/2998", "d/2999"}) || allocations > 1.5*files { // one is for each name
		t.Errorf("it listed %v with %v allocations", got, allocations)
	}
}

package archive_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/archive"
)

var (
	header  = archive.Header{ID: 7, Position: 99, WallMillis: 5, Partitions: 16, Shards: 2, Bytes: 4, Settings: map[string]string{"read-scope": "commit"}}
	records = []archive.Record{
		&archive.Shard{Name: "a/é", ContentType: "image/png", Content: []byte{0, 255, 1}},
		&archive.Shard{Name: "b", Content: []byte("x")},
		&archive.Shard{Name: "c", Deleted: true, Content: []byte{}},
		&archive.Keys{Partition: 3, Spent: event.Spent{Keys: []readgate.ID{{1}, {2}}, Epoch: 9, Marks: []byte("one mark")}},
	}
)

func write(failure error) []byte {
	var file bytes.Buffer
	out := archive.NewWriter(&file, header)
	for _, r := range records {
		_ = out.Write(r)
	}
	_ = out.End(failure)
	return file.Bytes()
}

func read(file []byte) (h archive.Header, got []archive.Record, err error) {
	in, err := archive.NewReader(bytes.NewReader(file))
	if err != nil {
		return h, nil, err
	}
	err = in.Each(func(r archive.Record) error {
		got = append(got, r)
		return nil
	})
	return in.Header, got, err
}

func TestAnArchiveReadsBack(t *testing.T) {
	h, got, err := read(write(nil))
	if err != nil || !reflect.DeepEqual(h, header) || !reflect.DeepEqual(got, records) {
		t.Fatalf("got %+v, %+v, %v", h, got, err)
	}
}

func TestNoDamageGoesUnseenOrYieldsAWrongRecord(t *testing.T) {
	file := write(nil)
	damaged := [][]byte{append(slices.Clone(file), 0)}
	for i := range file {
		damaged = append(damaged, file[:i])
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[i] ^= 1 << bit
			damaged = append(damaged, flipped)
		}
	}
	for _, d := range damaged {
		_, got, err := read(d)
		if err == nil || len(got) > 0 && !reflect.DeepEqual(got, records[:len(got)]) {
			t.Fatalf("%q gave %+v, %v", d, got, err)
		}
	}
}

func TestAReaderSaysWhy(t *testing.T) {
	for want, file := range map[string][]byte{
		"no quorum":              write(errors.New("no quorum")),
		`is in format "7"`:       bytes.Replace(write(nil), []byte("4\n"), []byte("7\n"), 1),
		"not a Readgate archive": []byte("hello\n"),
	} {
		if _, _, err := read(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(write(nil))
	f.Add(write(errors.New("no quorum")))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, _, err := read(file); err == nil {
			if _, _, err := read(file[:len(file)-1]); err == nil {
				t.Error("an archive is still whole without its last byte")
			}
		}
	})
}

package continuous

import (
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/storage/objects"
)

// A liveStore lets a test act for a follower, before each list of a directory and each opening of an object.
type liveStore struct {
	objects.Store
	before func(name string)
}

func (s liveStore) List(ctx context.Context, dir, after string) iter.Seq2[objects.Object, error] {
	s.before(dir)
	return s.Store.List(ctx, dir, after)
}

func (s liveStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	s.before(name)
	return s.Store.Open(ctx, name)
}

// before calls act ahead of the nth use of a file or a directory.
func (p *past) before(nth int, file string, act func()) {
	p.Store = liveStore{p.Store, func(name string) {
		if strings.HasSuffix(filepath.ToSlash(file), name) {
			if nth--; nth == 0 {
				act()
			}
		}
	}}
}

func TestASegmentThatAListLeftOutIsNoGap(t *testing.T) {
	for _, stored := range []bool{true, false} {
		p := newPast(t, 1)
		p.base(10)
		p.segment(10, 20)
		p.segment(30, 40)
		p.before(2, segmentsDir, func() {
			if p.segment(50, 60); stored { // the second list has left one out too
				p.segment(20, 30)
			}
		})
		survey, err := p.VerifyAll(t.Context(), transfer.Unseen{})
		if stored && (err != nil || survey.Segments != 3 || survey.Stretches[0].To.Position != 40) || !stored && !errors.Is(err, ErrGap) {
			t.Errorf("stored: %t; got %+v, %v", stored, survey, err)
		}
	}
}

func TestADropDuringAVerificationIsNoDamageAndHidesNone(t *testing.T) {
	const oldBase, oldSegment, newSegment = 0, 1, 4
	for _, c := range []struct {
		name          string
		gone, damaged []int
		sound         bool
	}{
		{"a drop", []int{oldBase, oldSegment}, nil, true},
		{"a loss", []int{oldSegment}, nil, false},
		{"a drop and a loss", []int{oldBase, oldSegment, newSegment}, nil, false},
		{"a drop and damage", []int{oldBase, oldSegment}, []int{newSegment}, false},
	} {
		for moment := range 3 {
			p := newPast(t, 1)
			files := []string{p.base(10), p.segment(10, 20), p.segment(20, 30), p.base(30), p.segment(30, 40), p.segment(40, 50)}
			p.before(1, []string{segmentsDir, files[oldBase], files[oldSegment]}[moment], func() {
				for _, i := range c.gone {
					must(t, os.Remove(files[i]))
				}
				for _, i := range c.damaged {
					must(t, os.Truncate(files[i], 20))
				}
			})
			survey, err := p.VerifyAll(t.Context(), transfer.Unseen{})
			onlyWhatIsLeft := err == nil && survey.Bases == 1 && survey.Matched == 0 && survey.Stretches[0].From.Position == 30 && survey.Stretches[0].To.Position == 50
			if c.sound && !onlyWhatIsLeft || !c.sound && !isDamage(err) && !errors.Is(err, ErrGap) {
				t.Errorf("%s at moment %d: got %+v, %v", c.name, moment, survey, err)
			}
		}
	}
}

func TestAVerificationThatIsAlwaysOvertakenIsNoSuccess(t *testing.T) {
	p := newPast(t, 1)
	at := readgate.Position(10)
	base := p.base(at)
	p.Store = liveStore{p.Store, func(name string) {
		if strings.HasSuffix(filepath.ToSlash(base), name) {
			must(t, os.Remove(base))
			at += 10
			base = p.base(at)
		}
	}}
	if err := p.faults(); err == nil || !strings.Contains(err.Error(), "was not verified") {
		t.Errorf("got %v", err)
	}
}

package continuous

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/delta"
)

// A past is a cluster's, made up. It has a commit at each even position, made that many seconds after 1970.
type past struct {
	*Place
	t       *testing.T
	packer  *zstd.Encoder
	skew    time.Duration // of the clock that dates the objects
	commits []commit
	states  []map[string]archive.Shard // by half the position
	// settings and since go in the next object, and more in its span.
	settings cluster.Choices
	more     bool
	since    int64
}

const pastLineage, pastEnd = 7, 80

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPast(t *testing.T, seed uint64) *past {
	place, err := At(t.TempDir())
	must(t, err)
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	must(t, err)
	p, rng := &past{place, t, packer, 0, nil, []map[string]archive.Shard{{}}, cluster.Choices{}, false, 0}, rand.New(rand.NewPCG(seed, 0))
	versions := map[string]readgate.Position{}
	for position := readgate.Position(2); position <= pastEnd; position += 2 {
		c := commit{Commit: archive.Commit{Position: position, WallMillis: int64(position) * 1000, Key: readgate.ID{byte(position)}}}
		state := maps.Clone(p.states[len(p.states)-1])
		for _, i := range rng.Perm(4)[:1+rng.IntN(2)] {
			name := fmt.Sprint("shard", i)
			v, old := &archive.Version{Name: name, ContentType: fmt.Sprint("text/v", position)}, state[name].Content
			content := fmt.Appendf(slices.Clone(old), "line %d of a text\n", position)
			switch choice := rng.IntN(8); {
			case choice == 0:
				v.Deleted, v.ContentType, content = true, "", nil
			case choice == 1 || old == nil:
				v.Data, v.Checksum = content, xxh3.Hash(content)
			default:
				v.Data, _ = delta.Append(nil, old, content, 1<<20)
				v.Base = versions[name]
			}
			state[name], versions[name] = archive.Shard{Name: name, ContentType: v.ContentType, Content: content, Deleted: v.Deleted}, position
			c.versions = append(c.versions, v)
		}
		p.commits, p.states = append(p.commits, c), append(p.states, state)
	}
	return p
}

// store writes an object, and returns its file.
func (p *past) store(dir string, span *archive.Span, position readgate.Position, records []archive.Record) string {
	which := piece{dir: dir, Point: Point{position, time.Unix(int64(position), 0).Add(p.skew)}, lineage: pastLineage}
	if span != nil {
		which.after = span.After
	}
	var plain bytes.Buffer
	out := archive.NewWriter(&plain, archive.Header{ID: pastLineage, Position: position, Partitions: 1, Settings: p.settings, SettingsSince: p.since, Span: span})
	for _, r := range records {
		must(p.t, out.Write(r))
	}
	must(p.t, out.End(nil))
	file := filepath.Join(p.Name, which.name())
	must(p.t, os.MkdirAll(filepath.Dir(file), 0o700))
	must(p.t, os.WriteFile(file, p.packer.EncodeAll(plain.Bytes(), nil), 0o600))
	return file
}

func (p *past) base(at readgate.Position) string {
	var records []archive.Record
	for _, shard := range p.states[at/2] {
		records = append(records, &shard)
	}
	for _, c := range p.commits[:at/2] {
		records = append(records, &archive.Keys{Spent: event.Spent{Keys: []readgate.ID{c.Key}}})
	}
	return p.store(basesDir, nil, at, records)
}

func (p *past) segment(after, through readgate.Position) string {
	var records []archive.Record
	for _, c := range p.commits[after/2 : through/2] {
		records = append(records, &c.Commit)
		for _, v := range c.versions {
			records = append(records, v)
		}
	}
	return p.store(segmentsDir, &archive.Span{After: after, More: p.more}, through, records)
}

// gives wants a moment to have the shards and the keys of a position.
func (p *past) gives(m Moment, position readgate.Position) {
	p.t.Helper()
	got, err := p.Verify(p.t.Context(), m, transfer.Unseen{})
	want := map[readgate.ID]uint64{}
	for name, shard := range p.states[position/2] {
		want[readgate.ShardID(name)] = shard.Fingerprint()
	}
	if err != nil || !maps.Equal(got.Fingerprints, want) || got.Keys != int(position/2) {
		p.t.Fatalf("%+v gave position %d with %d keys, %v; want the state at %d", m, got.Position, got.Keys, err, position)
	}
}

func (p *past) refuses(m Moment, want string) {
	p.t.Helper()
	if _, err := p.Verify(p.t.Context(), m, transfer.Unseen{}); err == nil || !strings.Contains(err.Error(), want) {
		p.t.Fatalf("%+v gave %v, want %q", m, err, want)
	}
}

func (p *past) faults() error {
	_, err := p.VerifyAll(p.t.Context(), transfer.Unseen{})
	return err
}

func TestEveryMomentIsRestoredFromTwoFollowersSegments(t *testing.T) {
	for seed := range uint64(3) {
		p, rng := newPast(t, seed), rand.New(rand.NewPCG(seed, 1))
		for range 2 {
			for after := readgate.Position(rng.IntN(9)); after < pastEnd; {
				through := min(pastEnd, after+1+readgate.Position(rng.IntN(24)))
				p.segment(after, through)
				after = through
			}
		}
		p.base(9)
		p.base(50)
		must(t, os.WriteFile(filepath.Join(p.Name, segmentsDir, "notes-of-an-operator"), nil, 0o600))
		for position := readgate.Position(9); position < pastEnd; position++ {
			p.gives(Moment{Position: position}, position)
			p.gives(Moment{Time: time.UnixMilli(int64(position)*1000 + 999*int64(seed%2))}, position)
		}
		p.gives(Moment{}, pastEnd)
		p.refuses(Moment{Position: 8}, "goes back only to position 9")
		p.refuses(Moment{Position: pastEnd + 1}, "reaches only to position 80")
		p.refuses(Moment{Time: time.Unix(pastEnd, 1e6)}, "reaches only to position 80")
		if survey, err := p.VerifyAll(t.Context(), transfer.Unseen{}); err != nil || survey.Matched != 1 || len(survey.Stretches) != 1 {
			t.Fatalf("found %+v, %v", survey, err)
		}
	}
}

func TestATimeIsFoundByTheCommitsWhateverTheNodesClockSaid(t *testing.T) {
	p := newPast(t, 1)
	p.base(10)
	p.skew = -9 * time.Second
	p.base(50)
	p.skew = 9 * time.Second
	for after := readgate.Position(10); after < pastEnd; after += 5 {
		p.segment(after, after+5)
	}
	for position := readgate.Position(10); position <= pastEnd; position += 3 {
		p.gives(Moment{Time: time.Unix(int64(position), 0)}, position)
	}
}

func TestAGapIsAnErrorForEveryMomentThatNeedsWhatIsMissing(t *testing.T) {
	for name, spoil := range map[string]func(file, other string) error{
		"deleted":    func(file, _ string) error { return os.Remove(file) },
		"cut short":  func(file, _ string) error { return os.Truncate(file, 100) },
		"emptied":    func(file, _ string) error { return os.Truncate(file, 0) },
		"unreadable": func(file, _ string) error { return errors.Join(os.Remove(file), os.Mkdir(file, 0o700)) },
		"replaced":   func(file, other string) error { return errors.Join(os.Remove(file), os.Link(other, file)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPast(t, 1)
			p.base(10)
			p.segment(10, 20)
			must(t, spoil(p.segment(20, 40), p.segment(40, 80)))
			p.gives(Moment{Position: 20}, 20)
			for _, m := range []Moment{{}, {Position: 21}, {Position: 60}, {Time: time.Unix(21, 0)}, {Time: time.Unix(60, 0)}} {
				p.refuses(m, "--position 20 restores")
			}
			p.base(50)
			p.gives(Moment{Position: 60}, 60)
			p.refuses(Moment{Position: 49}, "--position 20 restores")
			if p.faults() == nil {
				t.Error("the whole backup passed its check")
			}
		})
	}
}

func TestTheBaseBeforeStandsInForADamagedOne(t *testing.T) {
	p := newPast(t, 1)
	p.base(10)
	p.segment(10, 80)
	must(t, os.Truncate(p.base(50), 100))
	p.gives(Moment{}, 80)
	if p.faults() == nil {
		t.Error("the whole backup passed its check")
	}
}

func TestARestoreGoesRoundEveryObjectThatItCanDoWithout(t *testing.T) {
	p := newPast(t, 1)
	p.base(10)
	p.segment(10, 30)
	p.segment(30, 60)
	p.segment(60, 80)
	for _, file := range []string{p.base(20), p.base(30), p.base(50), p.segment(10, 40), p.segment(50, 80)} { // the last two are another follower's
		must(t, errors.Join(os.Remove(file), os.Mkdir(file, 0o700)))
	}
	p.gives(Moment{}, 80)
	p.gives(Moment{Time: time.Unix(36, 0)}, 36)
}

// These segments are as version 7 made them: each has the settings of the time when it was asked for.
func TestWhereTheBackupCannotSayTheRestoreEnforcesAndSaysSo(t *testing.T) {
	p := newPast(t, 1)
	p.settings = cluster.Choices{"observe": "true", "read-scope": "commit", "turns": "true"}
	p.base(10)
	p.segment(10, 20)
	p.settings, p.more = cluster.Choices{"observe": "true", "read-scope": "session", "turns": "false"}, true
	p.segment(20, 40)
	p.more = false
	p.segment(40, 60)
	p.segment(60, 74)
	p.since = 1 // this one is of version 8, and leaves no doubt
	p.segment(74, 80)
	p.since = 0
	p.base(78)
	for position, want := range map[readgate.Position]string{
		10: "--observe=false --read-scope=commit --turns=true",
		14: "--observe=false --read-scope=commit --turns=true",
		20: "--observe=false --read-scope=commit --turns=true",
		40: "--observe=false --read-scope=session --turns=true",
		50: "--observe=false --read-scope=session --turns=true",
		70: "--observe=false --read-scope=session --turns=false",
		74: "--observe=false --read-scope=session --turns=false",
		76: "--observe=true --read-scope=session --turns=false",
		78: "--observe=true --read-scope=session --turns=false",
		80: "--observe=true --read-scope=session --turns=false",
	} {
		got, err := p.Verify(t.Context(), Moment{Position: position}, transfer.Unseen{})
		said := strings.Contains(fmt.Sprint(got.Doubts), want)
		if err != nil || strings.Join(got.Settings.Flags(), " ") != want || position <= 74 && !said || position > 74 && len(got.Doubts) > 0 {
			t.Errorf("position %d has %v, with %q, %v; want %s", position, got.Settings, got.Doubts, err, want)
		}
	}
}

// These archives are whole, and only the checksums and versions that the cluster gave show the fault.
func TestAVersionThatWasNotCommittedIsNeverRestored(t *testing.T) {
	for name, spoil := range map[string]func(*commit){
		"left out": func(c *commit) { c.versions = nil },
		"changed":  func(c *commit) { c.versions[0].Data[len(c.versions[0].Data)-2]++ },
	} {
		p := newPast(t, 1)
		p.base(2)
		i := slices.IndexFunc(p.commits, func(c commit) bool { return c.versions[0].Base > 2 })
		wanted := p.commits[i]
		base := &p.commits[wanted.versions[0].Base/2-1]
		base.versions = slices.DeleteFunc(base.versions, func(v *archive.Version) bool { return v.Name != wanted.versions[0].Name })
		spoil(base)
		p.segment(2, 80)
		if _, err := p.Verify(t.Context(), Moment{Position: wanted.Position}, transfer.Unseen{}); err == nil {
			t.Errorf("a version was %s, and the next one was restored", name)
		}
	}
}

// A copy's follower has been killed before it could take its segment back.
func TestARestoreNeverJoinsSegmentsOfTwoHistories(t *testing.T) {
	for _, through := range []readgate.Position{30, 40, 50, 80} {
		p, other := newPast(t, 1), newPast(t, 1)
		other.Place, other.skew = p.Place, -time.Second
		for i := range p.commits { // so that no delta shows it
			p.commits[i].versions = nil
			other.commits[i].versions = []*archive.Version{{Name: "the copy's", Deleted: true}}
		}
		clear(p.states)
		p.base(10)
		p.segment(10, 20)
		p.segment(20, 40)
		p.segment(40, 60)
		stray := other.segment(20, through)
		p.gives(Moment{Position: 20}, 20)
		p.refuses(Moment{}, filepath.Base(stray))
		p.refuses(Moment{Position: 24}, "two histories")
		if p.faults() == nil {
			t.Error("the whole backup passed its check")
		}
		must(t, os.Remove(stray))
		p.gives(Moment{}, 60)
	}
}

func TestCommitsThatDifferOnlyInContentAreOfTwoHistories(t *testing.T) {
	p, other := newPast(t, 1), newPast(t, 1)
	other.Place, other.skew = p.Place, -time.Second
	p.base(10)
	p.segment(10, 40)
	for i, c := range other.commits { // as from a node that gives no deltas
		for _, v := range c.versions {
			if v.Base != 0 {
				content := other.states[i+1][v.Name].Content
				v.Data, v.Checksum, v.Base = content, xxh3.Hash(content), 0
			}
		}
	}
	other.segment(10, 30)
	p.gives(Moment{}, 40)
	for _, c := range other.commits {
		if v := c.versions[0]; !v.Deleted {
			v.Data, v.Checksum = []byte("the copy's"), xxh3.HashString("the copy's")
		}
	}
	other.segment(10, 30)
	p.refuses(Moment{}, "two histories")
}

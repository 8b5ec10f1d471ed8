package arrival

import (
	"testing"
	"time"

	"readgate/internal/net/wire"
)

func TestTheLatestWordOfASightingHoldsInWhateverOrderItIsHeard(t *testing.T) {
	now, tag := time.Now(), Upload.Tag(1, 2)
	witness, other := NewTable(now), NewTable(now)
	news := func() (sent []Doubt) {
		for _, d := range wordsOf(witness.TakeNews(false)) {
			var got Doubt
			if err := wire.Unmarshal(wire.Marshal(&d), &got); err != nil {
				t.Fatal(err)
			}
			sent = append(sent, got)
		}
		return sent
	}
	want := func(when string, at time.Time, n int) {
		t.Helper()
		if got := Latest(other.Heard(at, []Tag{tag})); len(got) != n {
			t.Errorf("%s, the other node has %+v", when, got)
		}
	}
	witness.Sight(now, tag, Sighting{Kind: Upload, Serial: 1}, nil)
	witness.Sight(now, tag, Sighting{Kind: Upload, Serial: 1, Stage: Over}, nil)
	if left := append(news(), witness.Heard(now, []Tag{tag})...); len(left) > 0 {
		t.Errorf("an upload that ended at once left %+v", left)
	}
	witness.Sight(now, tag, Sighting{Kind: Upload, Serial: 2}, nil)
	witness.Share(tag, Upload, 2)
	begun := news()
	other.Hear(now, begun...)
	want("once it is shared", now, 1)
	want("much later", now.Add(KeepSightingsFor), 0)
	witness.Sight(now, tag, Sighting{Kind: Upload, Serial: 2, Stage: Over}, nil)
	other.Hear(now, append(news(), begun...)...)
	want("once it is over", now, 0)
}

func wordsOf(news News) []Doubt { return append(news.Slow, news.Notices...) }

func TestTheEndOfAnUploadFollowsItsRetelling(t *testing.T) {
	now, tag := time.Now(), Upload.Tag(1, 2)
	witness, member, outsider := NewTable(now), NewTable(now), NewTable(now)
	tell := func(from, to *Table) { to.Hear(now, wordsOf(from.TakeNews(false))...) }
	witness.Sight(now, tag, Sighting{Kind: Upload, Serial: 1}, nil)
	witness.Share(tag, Upload, 1)
	tell(witness, member)
	member.RetellUploads(now)
	if tell(member, outsider); len(Latest(outsider.Heard(now, []Tag{tag}))) != 1 {
		t.Fatal("the upload was not retold")
	}
	witness.Sight(now, tag, Sighting{Kind: Upload, Serial: 1, Stage: Over}, nil)
	tell(witness, member)
	tell(member, outsider)
	if left := Latest(outsider.Heard(now, []Tag{tag})); len(left) > 0 {
		t.Errorf("a node that only heard the retelling still has %+v", left)
	}
	outsider.RetellUploads(now)
	member.Hear(now, outsider.Heard(now, []Tag{tag})...)
	if again := append(wordsOf(member.TakeNews(false)), wordsOf(outsider.TakeNews(false))...); len(again) > 0 {
		t.Errorf("the nodes go on telling %+v", again)
	}
}

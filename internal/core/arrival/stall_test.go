package arrival

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallLastsUntilTheRequestsFromBeforeItsFlushAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(time.Now())
		want := func(when string, pending bool) {
			t.Helper()
			if synctest.Wait(); table.Stalled() != nil != pending {
				t.Errorf("%s, a stall is pending: %v", when, !pending)
			}
		}
		stall := func(flush func()) {
			s := table.BeginStall()
			flush()
			go func() {
				s.Drain()
				s.End(time.Now())
			}()
		}
		before, flushed := table.AddUnread(1, time.Now()), Unread{}
		want("before a stall", false)
		stall(func() { flushed = table.AddUnread(1, time.Now()) })
		want("after its flush", true)
		stall(func() {})
		want("after a second", true)
		later := table.AddUnread(1, time.Now())
		defer later.Read()
		before.Read()
		before.Read()
		want("with one request left", true)
		flushed.Read()
		want("with only a later request left", false)
		if now := time.Now(); !table.JustStalled(now) || table.JustStalled(now.Add(MaxWait)) {
			t.Error("pipelines do not count for just MaxWait after it")
		}
	})
}

// A socket's lock is held while its input is dated, and the table asks sockets about their clients under its own.
func TestAnEarlyDateIsNotedWhileTheTableWaitsForASocket(t *testing.T) {
	now, tag := time.Now(), Upload.Tag(1, 2)
	table := NewTable(now)
	table.Sight(now, tag, Sighting{Kind: Upload, Serial: 1, Stage: Pending}, func() bool {
		noted := make(chan struct{})
		go func() {
			table.NoteEarlyDate(now.Add(time.Second))
			table.NoteEarlyDate(now)
			close(noted)
		}()
		select {
		case <-noted:
		case <-time.After(20 * time.Second):
			t.Fatal("the socket and the table wait for each other")
		}
		return false
	})
	table.Heard(now, []Tag{tag})
	if !table.MayStartEarly(new(Since(time.Second))) || table.MayStartEarly(new(Since(time.Second+1))) {
		t.Error("the latest date has not been kept")
	}
}

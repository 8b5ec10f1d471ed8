package node_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/record"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func savingOften(c *node.Config) { c.CheckpointEvery = time.Second }

// follow reads the record through a node, up to the present.
func (s *stage) follow(i int, q record.Query) (all record.Page, _ error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	for more := true; more; {
		page, err := s.Nodes[i].Gateway().Commits(ctx, q)
		if err != nil {
			return all, err
		}
		all.Commits, all.Keys = append(all.Commits, page.Commits...), append(all.Keys, page.Keys...)
		all.Through, q.After, more = page.Through, page.Through, page.More
	}
	return all, nil
}

func (s *stage) recorded(i int, q record.Query) record.Page {
	s.t.Helper()
	all, err := s.follow(i, q)
	if err != nil {
		s.t.Fatal(err)
	}
	return all
}

func (s *stage) recordReach(i int) record.Reach {
	s.t.Helper()
	reach, err := s.Nodes[i].Gateway().RecordReach(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	return reach
}

func changesAreGone(err error) bool {
	refusal, ok := errors.AsType[*readgate.Refusal](err)
	return ok && refusal.Code == readgate.ChangesGone
}

// tell describes commits. It numbers their versions from 1, and gives 0 for any other.
func tell(commits []record.Commit) string {
	var lines []string
	numbers := map[readgate.Position]int{}
	for i, c := range commits {
		words := []string{c.Session}
		for _, w := range c.Writes {
			verb := map[[2]bool]string{{false, false}: "creates", {true, false}: "writes", {true, true}: "deletes"}[[2]bool{w.Existed, w.Deleted}]
			words = append(words, fmt.Sprintf("%s %s:%d", verb, w.Shard, numbers[w.Before]))
		}
		for j := 0; c.ReadSet != nil && j < len(c.ReadSet.Reads); j++ {
			if r := c.ReadSet.Reads[j]; r.Listing {
				words = append(words, fmt.Sprintf("on %s*", r.Name))
			} else {
				words = append(words, fmt.Sprintf("on %s:%d", r.Name, numbers[r.Version]))
			}
		}
		numbers[c.Position], lines = i+1, append(lines, strings.Join(words, " "))
	}
	return strings.Join(lines, "; ")
}

func TestTheRecordHasEachCommitAndWhatItRestedOn(t *testing.T) {
	playOn(t, []int{1, 6}, savingOften, func(s *stage) {
		s.Run(`ann put budget 9 + put plans/a x key=1 => accepted v1
			sleep 2s`)
		between := time.Now()
		s.Run(`bob get budget            => v1 9
			bob list plans/              => plans/a
			bob put plans/b x            => accepted v2
			ann delete budget            => accepted v3
			bob put plans/b y key=2      => stale_read budget:v1>v3
			cat put budget 5             => accepted v4`)
		for _, i := range s.all() {
			g, all := s.Nodes[i].Gateway(), s.recorded(i, record.Query{ReadSets: true, Keys: true, Limit: 1 + i})
			for got, want := range map[string]string{
				tell(all.Commits): "ann creates budget:0 creates plans/a:0; bob creates plans/b:0 on budget:1 on plans/*; ann deletes budget:1 on budget:1 on plans/a:1; cat creates budget:3",
				tell(s.recorded(i, record.Query{Filter: record.Filter{Prefix: "plans/"}}).Commits):                          "ann creates plans/a:0; bob creates plans/b:0",
				tell(s.recorded(i, record.Query{Filter: record.Filter{Session: "ann", Prefix: "b"}}).Commits):               "ann creates budget:0; ann deletes budget:1",
				tell(s.recorded(i, record.Query{Filter: record.Filter{SessionPrefix: "c"}}).Commits):                        "cat creates budget:0",
				tell(s.recorded(i, record.Query{After: all.Commits[0].Position, Through: all.Commits[1].Position}).Commits): "bob creates plans/b:0",
			} {
				if got != want {
					s.t.Errorf("node %d gives\n%s, and not\n%s", i, got, want)
				}
			}
			if len(all.Keys) != 2 || all.Keys[0].ID != readgate.KeyID(readgate.SessionID("ann"), "1") || all.Keys[1].ID != readgate.KeyID(readgate.SessionID("bob"), "2") {
				s.t.Errorf("node %d gives the keys %v", i, all.Keys)
			}
			second, third := all.Commits[1], all.Commits[2]
			found, err := g.FindCommits(s.t.Context(), []record.Ref{{Position: third.Position}, {Position: second.Position, Session: "bob"}, {Position: all.Keys[1].Position}, {Position: 1 << 50}})
			if err != nil || !reflect.DeepEqual(found, []*record.Commit{&third, &second, nil, nil}) {
				s.t.Errorf("node %d finds %v: %v", i, found, err)
			}
			for when, want := range map[time.Time]readgate.Position{between: second.Position - 1, between.Add(-time.Hour): all.Commits[0].Position - 1, time.Now().Add(time.Hour): s.recordReach(i).Head} {
				if got, err := g.PositionAt(s.t.Context(), when); got != want || err != nil {
					s.t.Errorf("node %d puts %v at %d, and not %d: %v", i, when, got, want, err)
				}
			}
			if _, err := s.follow(i, record.Query{After: 1 << 50}); !changesAreGone(err) {
				s.t.Errorf("a position of another cluster gets %v", err)
			}
		}
	})
}

func TestAQueryWaitsForTheNextCommitThroughAFailover(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		leader, a, _ := s.roles()
		pages := make(chan record.Page)
		go func() {
			page, _ := s.follow(a, record.Query{Filter: record.Filter{Prefix: "plans/"}, Wait: time.Minute})
			pages <- page
		}()
		time.Sleep(time.Second)
		if sent := s.measure(func() { time.Sleep(5 * time.Second) }); sent[rpc.NodeRecord].frames > 0 {
			s.t.Errorf("it asked %d times while nothing happened", sent[rpc.NodeRecord].frames)
		}
		s.Crash(leader)
		s.Run(`ann put other x => accepted v1
			bob put plans/a x  => accepted v2`)
		answered := time.Now()
		if got := tell((<-pages).Commits); got != "bob creates plans/a:0" || time.Since(answered) > 100*time.Millisecond {
			s.t.Errorf("it got %q after %v", got, time.Since(answered))
		}
	})
}

func TestQueriesThatWaitShareTheirLooks(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		const queries = 50
		pages := make(chan string, queries)
		for i := range queries {
			go func() {
				page, err := s.follow(0, record.Query{Filter: record.Filter{Prefix: fmt.Sprint("inbox/", i, "/")}, Wait: 5 * time.Second})
				pages <- fmt.Sprint(tell(page.Commits), err)
			}()
		}
		time.Sleep(time.Second)
		sent := s.measure(func() {
			s.Run(`ann put inbox/other x => accepted v1
				ann put inbox/7/a/b x    => accepted v2
				sleep 1s`)
		})
		if len(pages) != 1 || <-pages != "ann creates inbox/7/a/b:0<nil>" || sent[rpc.NodeRecord].frames > queries/4 {
			s.t.Errorf("%d more were woken, after %d calls", len(pages), sent[rpc.NodeRecord].frames)
		}
		for range queries - 1 {
			if got := <-pages; got != "<nil>" {
				s.t.Errorf("another got %s", got)
			}
		}
	})
}

func TestTheRecordOutlastsEveryDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: savingOften}, func(s *stage) {
		for _, i := range s.all() {
			for j := range 10 {
				put(s.t, s.Nodes[i], fmt.Sprint("agent", j), fmt.Sprint(i, "/", j), nil, readgate.Accepted)
			}
			time.Sleep(4 * time.Second) // until the log has been cut
			want := s.recorded(i, record.Query{ReadSets: true}).Commits
			s.Crash(i)
			s.Disks[i] = vfs.NewCrashableMem()
			s.restart(i)
			if got := s.recorded(i, record.Query{ReadSets: true}).Commits; len(got) != 10*(i+1) || !reflect.DeepEqual(got, want) {
				s.t.Fatalf("after node %d was rebuilt it has\n%s, and not\n%s", i, tell(got), tell(want))
			}
		}
	})
}

func TestTheRecordSaysWhereItEnds(t *testing.T) {
	for name, configure := range map[string]func(*node.Config){
		"by time": func(c *node.Config) {
			c.CheckpointEvery, c.HistoryRetention, c.RecordBytes = time.Second, 9*time.Second, 10_000
		},
		"by budget": func(c *node.Config) { c.CheckpointEvery, c.RecordBytes = time.Second, 2500 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Configure: configure}, func(s *stage) {
				began := time.Now()
				for i := range 100 {
					put(s.t, s.Nodes[0], fmt.Sprint("agent", i), fmt.Sprint(i), nil, readgate.Accepted)
					time.Sleep(300 * time.Millisecond)
				}
				time.Sleep(2 * time.Second)
				s.Stop(0)
				s.restart(0)
				reach := s.recordReach(0)
				kept := s.recorded(0, record.Query{After: reach.Since}).Commits
				if n := len(kept); n < 15 || n > 30 || kept[0].Session != fmt.Sprint("agent", 100-n) || kept[0].Time.Sub(reach.Time) > 400*time.Millisecond {
					s.t.Errorf("after %+v it has %s", reach, tell(kept))
				}
				_, early := s.Nodes[0].Gateway().PositionAt(s.t.Context(), began)
				if _, err := s.follow(0, record.Query{After: reach.Since - 1}); !changesAreGone(err) || !changesAreGone(early) {
					s.t.Errorf("before that it gives %v and %v", err, early)
				}
				if u := s.Nodes[0].Status().Usage.Record; u.Since != reach.Since || u.Seconds < 6 || u.Seconds > 12 || u.Bytes > 2500 {
					s.t.Errorf("the status has %+v", u)
				}
			})
		})
	}
}

func TestLargeReadSetsDoNotPushCommitsOutOfTheRecord(t *testing.T) {
	play(t, nodetest.Options{Configure: func(c *node.Config) { c.CheckpointEvery, c.RecordBytes = time.Second, 20_000 }}, func(s *stage) {
		for i := range 20 {
			read(s.t, s.Nodes[0], "wide", fmt.Sprint(i, strings.Repeat("x", 200)))
		}
		for i := range 30 {
			put(s.t, s.Nodes[0], "wide", fmt.Sprint(i), nil, readgate.Accepted)
			time.Sleep(300 * time.Millisecond)
		}
		all := s.recorded(0, record.Query{ReadSets: true}).Commits
		if len(all) != 30 || all[0].ReadSet != nil || len(all[29].ReadSet.Reads) != 20+29 {
			s.t.Errorf("it has %s", tell(all))
		}
	})
}

// The last commit on those disks is in the log, and in no checkpoint.
func TestTheRecordOfAnOlderFormatBeginsAtTheUpgrade(t *testing.T) {
	for _, archive := range []string{"format6.zip", "format5.zip", "format4.zip"} {
		t.Run(archive, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: savingOften}, func(s *stage) {
				s.Crash(s.all()...)
				if err := s.load("testdata/" + archive); err != nil {
					s.t.Fatal(err)
				}
				s.restart(s.all()...)
				last, reach := read(s.t, s.Nodes[0], "reader", "notes").Version, s.recordReach(0)
				s.Run("new put other x => accepted v1")
				for range 2 {
					for _, i := range s.all() {
						if _, err := s.follow(i, record.Query{After: readgate.Position(last) - 1}); !changesAreGone(err) {
							s.t.Errorf("node %d passes over a commit from before the upgrade: %v", i, err)
						}
						if got := tell(s.recorded(i, record.Query{After: reach.Since}).Commits); got != "new creates other:0" {
							s.t.Errorf("node %d gives %q", i, got)
						}
					}
					time.Sleep(4 * time.Second)
					s.Crash(s.all()...)
					s.restart(s.all()...)
				}
			})
		})
	}
}

func TestALongSessionLogsWhatHasChangedAndTheRecordHasAllItsReads(t *testing.T) {
	const library, commits = 300, 20
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6, Version: version, Configure: savingOften}, func(s *stage) {
				var want []record.Read
				fetch := func(shard string) {
					read(s.t, s.Nodes[5], "long", shard)
					want = append(want, record.Read{Read: readgate.Read{Subject: readgate.Subject{Name: shard}}})
				}
				for i := range library {
					fetch(fmt.Sprintf("library/%x", sha256.Sum256([]byte{byte(i), byte(i >> 8)}))[:40])
				}
				for i := range commits {
					fetch(fmt.Sprint("new/", i))
					put(s.t, s.Nodes[5], "long", fmt.Sprint("new/", i), nil, readgate.Accepted)
					time.Sleep(300 * time.Millisecond)
				}
				time.Sleep(3 * time.Second)
				var bytes int64
				for _, i := range s.all() {
					bytes += s.Nodes[i].Status().Usage.Record.Bytes
				}
				if whole := int64(3 * 30 * library); bytes >= commits*whole/4 {
					s.t.Errorf("the record takes %d bytes, and one whole set %d", bytes, whole)
				}
				all := s.recorded(0, record.Query{ReadSets: true, Limit: 7}).Commits
				for i := range commits {
					slices.SortFunc(want[:library+i+1], func(a, b record.Read) int { return a.Compare(b.Subject) })
					if all[i].ReadSet == nil || !slices.Equal(all[i].ReadSet.Reads, want[:library+i+1]) {
						s.t.Fatalf("commit %d rests on %+v", i, all[i].ReadSet)
					}
					for j := range library + i + 1 {
						if want[j].Carried = true; want[j].Name == all[i].Writes[0].Shard {
							want[j].Version = all[i].Position
						}
					}
				}
			})
		})
	}
}

func TestTheLatestReadSetsOutlastATightBudget(t *testing.T) {
	play(t, nodetest.Options{Configure: func(c *node.Config) { c.CheckpointEvery, c.RecordBytes = time.Second, 40_000 }}, func(s *stage) {
		for i := range 40 {
			read(s.t, s.Nodes[0], "long", fmt.Sprint(i, strings.Repeat("x", 100)))
		}
		for i := range 120 {
			for j := range 4 {
				read(s.t, s.Nodes[0], fmt.Sprint("short", i), fmt.Sprint(j, strings.Repeat("x", 200)))
			}
			put(s.t, s.Nodes[0], fmt.Sprint("short", i), fmt.Sprint(i), nil, readgate.Accepted)
			put(s.t, s.Nodes[0], "long", "plan", nil, readgate.Accepted)
			time.Sleep(time.Second)
		}
		all := s.recorded(0, record.Query{After: s.recordReach(0).Since, ReadSets: true}).Commits
		if slices.ContainsFunc(all[len(all)-20:], func(c record.Commit) bool { return c.ReadSet == nil }) || all[0].ReadSet != nil {
			s.t.Errorf("it has %s", tell(all))
		}
	})
}

package node_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/gateway"
)

// wantTakeToName fails unless a take is refused with a code, and its detail names a shard.
func (s *stage) wantTakeToName(code readgate.Code, shard string) {
	s.t.Helper()
	_, err := s.Nodes[0].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "last", Key: "k", Take: &readgate.Take{From: "open/", To: "doing/last/"}})
	if got := fmt.Sprint(err); !strings.HasPrefix(got, string(code)) || !strings.Contains(got, shard) {
		s.t.Fatal(got)
	}
}

func TestATakePassesOverInvalidTasks(t *testing.T) {
	playOn(t, []int{1, 6}, nil, func(s *stage) {
		s.Run(`boss put open/a.json {, + put open/b.json {} + put open/c.json [] => accepted v1`)
		s.together(20, "boss%d put open/a%[1]d.json {,")
		s.set("valid", "doing/")
		if got := s.together(3, "agent%d take open/ doing/%[1]d/ key=1"); fmt.Sprint(got) != "map[accepted:2 wrong_format:1]" {
			t.Fatal(got)
		}
		s.wantTakeToName(readgate.WrongFormat, `"open/a`)
		s.Do("mender get open/a.json")
		s.mustAccept("mender put open/a.json {}")
		s.mustAccept("last take open/ doing/last/ key=k observe=yes")
	})
}

func TestATakePassesOverATaskThatIsOverAQuota(t *testing.T) {
	playOn(t, []int{1, 6}, nil, func(s *stage) {
		s.set("quota", "doing/=100B")
		s.Run(`boss put open/a LONG + put open/b x + put open/c y => accepted v1
			ann take open/ doing/ann/ key=1             => accepted v2 doing/ann/b x
			bob take open/ doing/bob/ key=1 observe=yes => accepted v3 doing/bob/c y would_be=accepted
			cat take open/ doing/cat/ key=1             => over_quota`)
		s.wantTakeToName(readgate.OverQuota, `"open/a"`)
		// The refusal is a read, and yields to a stale one.
		s.Run(`mender get open/a                 => v1 LONG
			mender put open/a z               => accepted v4
			cat put report stuck              => stale_read open/a:v1>v4
			cat take open/ doing/cat/ key=1   => accepted v5 doing/cat/a z
			dan get memo                      => v0 absent
			chief put memo x + put open/d LONG => accepted v6
			dan take open/ doing/dan/ key=1   => stale_read memo:v0>v6`)
		// No task is blamed for a folder that has no room for any.
		s.set("quota", "doing/=3shards")
		s.wantTakeToName(readgate.OverQuota, `there is no room [This commit would take "doing/" over its quota of 3shards, and nothing was written]: finish the work`)
	})
}

func TestATakeGoesOnOnceATaskThatItCouldNotMoveIsDeleted(t *testing.T) {
	playOn(t, []int{1, 6}, nil, func(s *stage) {
		s.set("quota", "doing/=100B")
		s.Run(`boss put open/a LONG          => accepted v1
			ann take open/ doing/ key=1      => over_quota
			bob take open/ doing/ key=1      => over_quota
			boss delete open/a               => accepted v2
			ann take open/ doing/ key=2      => nothing_to_take
			ann reads                        => open/*
			boss put open/b x + put open/c y => accepted v3
			ann take open/ doing/ key=3      => accepted v4 doing/b x
			bob put report stuck             => stale_read open/*>v4 open/a:v1>v2
			bob list open/ proof=true        => open/c
			bob take open/ doing/ key=2      => accepted v5 doing/c y
			bob put report busy              => accepted v6`)
	})
}

func TestATakeIntoAFullFolderAdvisesNoHarmToATask(t *testing.T) {
	playOn(t, []int{1}, nil, func(s *stage) {
		s.set("quota", "doing/=5B")
		s.Run(`boss put open/a book + put doing/b cook => accepted v1`)
		s.wantTakeToName(readgate.OverQuota, `]: finish the work that is in that folder,`)
	})
}

package node_test

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
)

// rejectAtLength has "wide" rejected under the key k, with names that are too many for the log, and returns the answer.
func (s *stage) rejectAtLength() string {
	var writes []string
	for range 100 {
		name := strings.Repeat(rand.Text(), 19)
		s.Run("wide get " + name + " => v0 absent")
		writes = append(writes, "put "+name+" x")
	}
	s.mustAccept("mate " + strings.Join(writes, " + "))
	answer := s.Do("wide put plan x key=k node=0")
	if strings.Count(answer, ":v0>v1") != len(writes) {
		s.t.Fatalf("the answer is %.80s", answer)
	}
	return answer
}

func TestALongRejectionIsReplayedWholeForAsLongAsItsKeyIsHeld(t *testing.T) {
	short := func(cfg *node.Config) { cfg.Rules, cfg.ReplaceRules = map[string]string{"key-retention": "4m"}, true }
	playOn(t, []int{3, 5}, short, func(s *stage) {
		mend := s.lose(rpc.Stage, anyNode, 2)
		first := s.rejectAtLength()
		mend()
		replays := func() {
			for _, i := range s.all() {
				s.on(i, "wide put plan x key=k => "+first+" replayed")
			}
		}
		replays()
		s.replaceEveryDisk()
		time.Sleep(90 * time.Second) // which is past the sweep of blobs that nothing names
		s.Crash(s.all()...)
		s.restart(s.all()...)
		replays()
		s.Run("wide put plan y key=k => key_reused \n sleep 4m \n wide put plan x key=k => key_expired")
		s.replaceEveryDisk() // no node waits for the blob
	})
}

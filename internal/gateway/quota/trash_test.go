package quota

import (
	"fmt"
	"testing"
)

func TestALoopTakesOnlyItsShareOfTheTrash(t *testing.T) {
	const whole, objectBytes = 100 << 30, 4 << 20
	for _, c := range []struct {
		name        string
		session     func(i int) string
		least, most int64 // in percent of the room
	}{
		{"one session", func(int) string { return "team/looper" }, 50, 57},
		{"a session for each", func(i int) string { return fmt.Sprint("team/task", i) }, 87, 90},
	} {
		room, count, counts := int64(whole), TrashCount{}, 0
		shares := NewTrashShares(func() (int64, int, bool) { return room, 1, true })
		for i := 0; room > 0 && shares.Admit(c.session(i), objectBytes) == nil; i++ {
			count.Add(c.session(i), objectBytes)
			if room -= objectBytes; len(shares.Wanted) > 0 {
				<-shares.Wanted
				shares.Counted(count)
				counts++
			}
		}
		if taken := 100 - room*100/whole; taken < c.least || taken > c.most || counts > 20 {
			t.Errorf("%s took %d%% of the room, in %d counts", c.name, taken, counts)
		}
		if refusal := shares.Admit("others/task", objectBytes); refusal != nil {
			t.Errorf("after %s, another holder got %v", c.name, refusal)
		}
	}
}

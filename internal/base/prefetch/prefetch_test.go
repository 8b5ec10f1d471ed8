package prefetch

import "testing"

func TestPrefetchingChangesNothingAndNeverFaults(t *testing.T) {
	Object[[1 << 12]byte](nil)
	Object(&struct{}{})
	Room([]string(nil))
	Room(make([]byte, 0, 1<<20))
	numbers := [100]int{99: 7}
	if Object(&numbers); numbers != [100]int{99: 7} {
		t.Errorf("it left %v", numbers)
	}
}

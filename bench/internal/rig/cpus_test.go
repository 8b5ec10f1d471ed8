package rig

import "testing"

func TestOnlyAllowedCPUsAreSharedOut(t *testing.T) {
	allowed := []uint64{4, 5, 8, 9}
	for cores, want := range map[int]string{0: "4,5 8,9", 3: "4,5,8 9"} {
		if servers, agents, err := splitCPUs(allowed, cores); err != nil || servers+" "+agents != want {
			t.Errorf("%d cores: got %s and %s, and error %v", cores, servers, agents, err)
		}
	}
	if _, _, err := splitCPUs(allowed, len(allowed)); err == nil {
		t.Error("the agents were left no CPU")
	}
}

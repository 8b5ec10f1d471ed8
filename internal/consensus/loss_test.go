package consensus

import "testing"

func TestWhichVotersMayLackACommit(t *testing.T) {
	// A voter is lost (-), sound (s), or sound and unbroken (u).
	for voters, want := range map[string]bool{
		"": false, "-u": false, "-s": true, "--": true, "-ss": false, "--u": true, "--uu": false, "--us": true, "--sss": false, "---uu": true,
	} {
		var witnesses []witness
		for _, v := range voters {
			witnesses = append(witnesses, witness{sound: v != '-', unbroken: v == 'u'})
		}
		if got := mayLackCommits(witnesses); got != want {
			t.Errorf("%q: got %t", voters, got)
		}
	}
}

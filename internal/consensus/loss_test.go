package consensus

import (
	"testing"

	"readgate/internal/core/cluster"
)

func TestWhichVotersMayLackACommit(t *testing.T) {
	// A voter is lost (-), sound as far as it knows (s), or unbroken (u).
	for voters, want := range map[string]bool{
		"": false, "-u": false, "-s": true, "--": true, "-ss": true, "-uu": false, "--u": true, "--uu": false, "--us": true, "--sss": true, "--uuu": false, "---uu": true,
	} {
		var members []cluster.MemberID
		for i := range voters {
			members = append(members, cluster.NewMemberID(cluster.NodeID(i), 0))
		}
		if got := mayLackCommits(members, func(m cluster.MemberID) bool { return voters[m.Node()] == 'u' }); got != want {
			t.Errorf("%q: got %t", voters, got)
		}
	}
}

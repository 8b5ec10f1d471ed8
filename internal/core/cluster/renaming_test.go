package cluster

import "testing"

func TestWhichChangesMayRenameASession(t *testing.T) {
	for _, c := range []struct {
		from, to Naming
		want     bool
	}{
		{Naming{}, Naming{Header: "A", Cookie: "b", Query: "c"}, false},
		{Naming{Header: "x-task"}, Naming{Header: "X-Task"}, false},
		{Naming{From: FromAddress}, Naming{From: FromAddress, Networks: "10.0.0.0/8"}, false},
		{Naming{}, Naming{From: FromAddress}, true},
		{Naming{From: FromAddress}, Naming{From: FromCertificate}, true},
		{Naming{From: FromCertificate}, Naming{}, true},
		{Naming{From: FromAddress}, Naming{From: FromAddress, Header: "A"}, true},
		{Naming{Cookie: "a"}, Naming{Cookie: "b"}, true},
		{Naming{Query: "a"}, Naming{}, true},
	} {
		if got := c.from.MayRename(c.to); got != c.want {
			t.Errorf("from %+v to %+v: got %t", c.from, c.to, got)
		}
	}
}

package networks

import (
	"net/netip"
	"testing"
)

func TestList(t *testing.T) {
	const list List = "10.0.3.0/24, 10.0.4.7,fe80::/64"
	for address, want := range map[string]bool{"10.0.3.9": true, "::ffff:10.0.3.9": true, "10.0.4.7": true, "fe80::1%eth0": true, "10.0.4.8": false, "::1": false} {
		if a := netip.MustParseAddr(address); list.Contains(a) != want || List("").Contains(a) {
			t.Errorf("%s is misjudged", address)
		}
	}
	for l, valid := range map[List]bool{list: true, "": true, "10.0.3.0/24,": false, "10.0.3/24": false, "gate": false, "::ffff:10.0.0.0/104": false} {
		if err := l.Validate(); (err == nil) != valid {
			t.Errorf("%q: %v", l, err)
		}
	}
}

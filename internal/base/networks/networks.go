// Package networks has the lists of networks that an operator gives in a flag.
package networks

import (
	"fmt"
	"net/netip"
	"strings"
)

// A List has networks or single addresses, between commas: "10.0.3.0/24,10.0.4.7".
// It is text so that it can be compared and stored like any other setting.
type List string

const maxListBytes = 4096

func parse(item string) (netip.Prefix, error) {
	item = strings.TrimSpace(item)
	if strings.Contains(item, "/") {
		return netip.ParsePrefix(item)
	}
	address, err := netip.ParseAddr(item)
	return netip.PrefixFrom(address, address.BitLen()), err
}

// Validate says what is wrong with the list. An empty one is valid, and contains nothing.
func (l List) Validate() error {
	if len(l) > maxListBytes {
		return fmt.Errorf("give at most %d bytes of networks", maxListBytes)
	}
	for item := range strings.SplitSeq(string(l), ",") {
		if network, err := parse(item); l != "" && (err != nil || network.Addr().Is4In6()) {
			return fmt.Errorf("%.40q is not a network: give one such as 10.0.3.0/24 or fd00:3::/64, or several between commas", item)
		}
	}
	return nil
}

// Contains reports whether an address lies in one of the networks.
func (l List) Contains(address netip.Addr) bool {
	if l == "" {
		return false
	}
	address = address.Unmap().WithZone("")
	for item := range strings.SplitSeq(string(l), ",") {
		if network, err := parse(item); err == nil && network.Contains(address) {
			return true
		}
	}
	return false
}

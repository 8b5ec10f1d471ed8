package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"readgate"
	"readgate/internal/base/networks"
)

// Proxies say whose requests come through an HTTP proxy. Their connections prove nothing about what an agent received.
type Proxies struct {
	All bool
	// Holders, between commas, and Networks, from which the proxies connect, came with version 9.
	Holders  string
	Networks networks.List
}

// Any reports whether some requests may come through a proxy.
func (p *Proxies) Any() bool { return p.All || p.isList() }

func (p *Proxies) isList() bool { return p.Holders != "" || p.Networks != "" }

// HasHolder reports whether a holder is named.
func (p *Proxies) HasHolder(holder string) bool {
	for named := range strings.SplitSeq(p.Holders, ",") {
		if named == holder {
			return holder != ""
		}
	}
	return false
}

const maxProxiesBytes = 4096

var proxiesRule = rule{BehindHTTPProxy, func(s *Settings) string {
	p := &s.Rules.Proxies
	return cmp.Or(strings.Trim(p.Holders+","+string(p.Networks), ","), strconv.FormatBool(p.All))
}, func(s *Settings, text string) error {
	if all, err := strconv.ParseBool(cmp.Or(text, "false")); err == nil {
		s.Rules.Proxies = Proxies{All: all}
		return nil
	}
	var holders, nets []string
	for item := range strings.SplitSeq(text, ",") {
		item = strings.TrimSpace(item)
		_, notSwitch := strconv.ParseBool(item)
		switch {
		case len(text) > maxProxiesBytes:
			return fmt.Errorf("give at most %d bytes", maxProxiesBytes)
		case item != "" && networks.List(item).Validate() == nil:
			nets = append(nets, item)
		case notSwitch != nil && readgate.IsHolder(item):
			holders = append(holders, item)
		default:
			return fmt.Errorf("%.40q is neither a holder nor a network: give true, false, or a list such as planners,10.0.9.0/24", item)
		}
	}
	slices.Sort(holders)
	slices.Sort(nets)
	s.Rules.Proxies = Proxies{Holders: strings.Join(slices.Compact(holders), ","), Networks: networks.List(strings.Join(slices.Compact(nets), ","))}
	return nil
}}

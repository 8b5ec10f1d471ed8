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

// holderMark comes before a holder in the setting's text. Without it, "off" and "10.0.9" would be holders' names.
const holderMark = "holder:"

var proxiesRule = rule{BehindHTTPProxy, func(s *Settings) string {
	p := &s.Rules.Proxies
	list := string(p.Networks)
	if p.Holders != "" {
		list += strings.ReplaceAll(","+p.Holders, ",", ","+holderMark)
	}
	return cmp.Or(strings.TrimPrefix(list, ","), strconv.FormatBool(p.All))
}, func(s *Settings, text string) error {
	if all, err := strconv.ParseBool(cmp.Or(text, "false")); err == nil {
		s.Rules.Proxies = Proxies{All: all}
		return nil
	}
	var holders, nets []string
	for item := range strings.SplitSeq(text, ",") {
		item = strings.TrimSpace(item)
		holder, isHolder := strings.CutPrefix(item, holderMark)
		switch {
		case len(text) > maxProxiesBytes:
			return fmt.Errorf("give at most %d bytes", maxProxiesBytes)
		case item != "" && networks.List(item).Validate() == nil:
			nets = append(nets, item)
		case isHolder && readgate.IsHolder(holder):
			holders = append(holders, holder)
		default:
			return fmt.Errorf("%.40q is neither a network nor a holder: give true, false, or a list such as 10.0.9.0/24,holder:planners", item)
		}
	}
	slices.Sort(holders)
	slices.Sort(nets)
	s.Rules.Proxies = Proxies{Holders: strings.Join(slices.Compact(holders), ","), Networks: networks.List(strings.Join(slices.Compact(nets), ","))}
	return nil
}}

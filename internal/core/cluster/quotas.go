package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"readgate"
)

// QuotaRule is the name of the rule that limits what teams store and send.
const QuotaRule = "quota"

const maxQuotas = 256

// A Measure is what a quota limits.
type Measure string

// Bytes and Shards limit the current shards under a prefix. Rate limits a holder's requests in each second.
const (
	Bytes  Measure = "bytes"
	Shards Measure = "shards"
	Rate   Measure = "/s"
)

// A Quota is one limit.
type Quota struct {
	Of      string  `json:"of"` // a prefix of shards' names, or a holder for Rate
	Measure Measure `json:"measure"`
	Limit   int64   `json:"limit"`
}

// Quotas is a list between commas, such as "plans/=10GiB,plans/=5000shards,planners=200/s".
type Quotas string

type unit struct {
	name    string
	measure Measure
	size    int64
}

// units has the larger ones first, since a limit is shown in the first that divides it.
var units = []unit{
	{"TiB", Bytes, 1 << 40}, {"TB", Bytes, 1e12}, {"GiB", Bytes, 1 << 30}, {"GB", Bytes, 1e9}, {"MiB", Bytes, 1 << 20}, {"MB", Bytes, 1e6},
	{"KiB", Bytes, 1 << 10}, {"kB", Bytes, 1e3}, {"B", Bytes, 1}, {"shards", Shards, 1}, {"/s", Rate, 1},
}

// Amount returns the limit with its unit.
func (q Quota) Amount() string {
	u := units[slices.IndexFunc(units, func(u unit) bool {
		return u.measure == q.Measure && q.Limit%u.size == 0 && (q.Limit > 0 || u.size == 1)
	})]
	return fmt.Sprint(q.Limit/u.size, u.name)
}

func parseQuota(text string) (Quota, error) {
	equals := strings.LastIndexByte(text, '=')
	of, amount := strings.TrimSpace(text[:max(0, equals)]), strings.TrimSpace(text[equals+1:])
	name := strings.TrimLeft(amount, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(amount, name), 64)
	i := slices.IndexFunc(units, func(u unit) bool { return strings.EqualFold(u.name, strings.TrimSpace(name)) })
	if of == "" || err != nil || i < 0 || number*float64(units[i].size) >= 1<<53 {
		return Quota{}, errors.New("give each as plans/=10GiB, plans/=5000shards, or for a token's holder planners=200/s")
	}
	q := Quota{of, units[i].measure, int64(number * float64(units[i].size))}
	switch {
	case q.Measure == Rate && (q.Limit < 1 || strings.Contains(of, "/")):
		return q, errors.New("a rate is for a token's holder, and is 1/s at least")
	case q.Measure != Rate && !readgate.ValidPrefix(of):
		return q, errors.New("bytes and shards are limited for a folder, such as plans/")
	}
	return q, nil
}

// Parse returns the quotas in order.
func (qs Quotas) Parse() (all []Quota, _ error) {
	for text := range strings.SplitSeq(string(qs), ",") {
		if strings.TrimSpace(text) == "" {
			continue
		}
		switch q, err := parseQuota(text); {
		case err != nil:
			return nil, err
		case slices.ContainsFunc(all, func(other Quota) bool { return other.Of == q.Of && other.Measure == q.Measure }):
			return nil, fmt.Errorf("%s has two limits of one kind", q.Of)
		case len(all) == maxQuotas:
			return nil, fmt.Errorf("give at most %d", maxQuotas)
		default:
			all = append(all, q)
		}
	}
	slices.SortFunc(all, func(a, b Quota) int { return cmp.Or(cmp.Compare(a.Of, b.Of), cmp.Compare(a.Measure, b.Measure)) })
	return all, nil
}

var quotaRule = rule{QuotaRule, func(s *Settings) string { return string(s.Rules.Quotas) }, func(s *Settings, text string) error {
	all, err := Quotas(text).Parse()
	var texts []string
	for _, q := range all {
		texts = append(texts, q.Of+"="+q.Amount())
	}
	s.Rules.Quotas = Quotas(strings.Join(texts, ","))
	return err
}}

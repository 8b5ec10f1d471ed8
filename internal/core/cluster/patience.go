package cluster

import (
	"cmp"
	"fmt"
	"time"

	"readgate/internal/base/timing"
)

// Patience is the name of the rule that says how long clients wait for an answer.
const Patience = "patience"

const maxPatienceHours = 24

// ParsePatience reads the patience of a cluster or of a token.
func ParsePatience(text string) (time.Duration, error) {
	patience, err := time.ParseDuration(text)
	if err != nil || patience < timing.AnswerWithin || patience > maxPatienceHours*time.Hour {
		return 0, fmt.Errorf("give a time from %v to %dh, such as 30s", timing.AnswerWithin, maxPatienceHours)
	}
	return patience, nil
}

var patienceRule = rule{Patience, func(s *Settings) string { return cmp.Or(s.Rules.Patience, timing.AnswerWithin).String() }, func(s *Settings, text string) (err error) {
	s.Rules.Patience, err = ParsePatience(text)
	return err
}}

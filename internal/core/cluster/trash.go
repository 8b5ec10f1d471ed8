package cluster

import (
	"cmp"
	"errors"
	"time"
)

// TrashRetention is the name of the rule that says how long the trash keeps what an S3 delete or rm has removed. It needs version 9.
const TrashRetention = "trash-retention"

// DefaultTrashRetention holds until the rule is stored.
const DefaultTrashRetention = 7 * 24 * time.Hour

// KeepsTrashFor returns the retention that is in force.
func (r *Rules) KeepsTrashFor() time.Duration { return cmp.Or(r.TrashRetention, DefaultTrashRetention) }

var trashRetentionRule = rule{TrashRetention, func(s *Settings) string { return s.Rules.KeepsTrashFor().String() }, func(s *Settings, text string) error {
	retention, err := time.ParseDuration(text)
	if err != nil || retention <= 0 {
		return errors.New("give a time above zero, such as 168h")
	}
	s.Rules.TrashRetention = retention
	return nil
}}

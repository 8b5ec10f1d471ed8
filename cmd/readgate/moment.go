package main

import (
	"fmt"
	"strings"
	"time"
)

// parseMoment reads a time as people and our own commands write one. One without a zone is in now's.
func parseMoment(text string, now time.Time) (time.Time, error) {
	trimmed := strings.TrimSpace(text)
	if ago, err := time.ParseDuration(strings.TrimSuffix(trimmed, " ago")); err == nil && ago != 0 {
		return now.Add(-ago.Abs()), nil
	}
	for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04"} {
		for _, zone := range []string{"", "Z07:00", "Z0700", " Z07:00", " Z0700", " Z07", " MST"} {
			t, err := time.ParseInLocation(time.DateOnly+clock+zone, strings.ToUpper(trimmed), now.Location())
			// Go takes the name of a zone that it does not know for UTC.
			if err == nil && (zone != " MST" || t.Location() == now.Location() || t.Location() == time.UTC) {
				return t, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%.60q is not a time: give one such as 2027-01-31T09:00:00Z, 2027-01-31 09:00 in this host's zone, or 10m for ten minutes ago", text)
}

package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// parseLength reads a length of time, which may also be in whole days.
func parseLength(text string) (time.Duration, error) {
	number, inDays := strings.CutSuffix(text, "d")
	if days, err := strconv.ParseUint(number, 10, 16); err == nil && inDays {
		return time.Duration(days) * 24 * time.Hour, nil
	}
	return time.ParseDuration(text)
}

// parseMoment reads a time as people and our own commands write one. One without a zone is in now's.
func parseMoment(text string, now time.Time) (time.Time, error) {
	trimmed := strings.TrimSpace(text)
	if ago, err := parseLength(strings.TrimSuffix(trimmed, " ago")); err == nil && ago != 0 {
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

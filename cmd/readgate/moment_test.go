package main

import (
	"testing"
	"time"
)

func TestATimeIsReadAsPeopleWriteIt(t *testing.T) {
	now := time.Date(2027, 1, 31, 10, 10, 0, 0, time.FixedZone("CET", 3600))
	for _, text := range []string{
		"10m", "-10m", "10m ago", "2027-01-31T09:00:00Z", "2027-01-31t09:00:00.000z", "2027-01-31T11:00:00+02:00", "2027-01-31 11:00:00 +0200",
		"2027-01-31 10:00", " 2027-01-31T10:00:00\n", "2027-01-31 10:00:00 CET", "2027-01-31 09:00:00 UTC", "2027-01-31 12:00:00 +03",
	} {
		if got, err := parseMoment(text, now); err != nil || now.Sub(got) != 10*time.Minute {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "0", "1234", "yesterday", "2027-01-31 04:00:00 EST"} {
		if got, err := parseMoment(text, now); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

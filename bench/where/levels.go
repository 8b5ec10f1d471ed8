package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
)

// levels writes a table for each series, with a column for each machine. Its last row shows whether the series has levelled off.
func levels(w io.Writer, paths, series []string, start time.Time, from, to, row time.Duration) error {
	if start.IsZero() || to <= from {
		return errors.New("levels needs --start and --to")
	}
	var histories []*history
	names := []any{""}
	for _, path := range paths {
		h, err := readHistory(path)
		if err != nil {
			return err
		}
		histories, names = append(histories, h), append(names, h.name)
	}
	between := func(from, to time.Duration) (periods []*period) {
		for _, h := range histories {
			periods = append(periods, h.between(start.Add(from+margin), start.Add(to+margin)))
		}
		return periods
	}
	var rows [][]*period
	for at := from; at < to; at += row {
		rows = append(rows, between(at, min(at+row, to)))
	}
	third := (to - from) / 3
	middle, last := between(from+third, to-third), between(to-third, to)
	for _, s := range series {
		names[0] = s
		heading(w, names...)
		for i, periods := range rows {
			cells := []any{int((from + time.Duration(i)*row).Seconds())}
			for _, p := range periods {
				cells = append(cells, p.mean(s))
			}
			line(w, cells...)
		}
		cells := []any{"the last third over the middle one"}
		for i := range histories {
			cells = append(cells, fmt.Sprintf("%+.1f%%", 100*(last[i].mean(s)/middle[i].mean(s)-1)))
		}
		line(w, cells...)
	}
	return nil
}

// mean is a counter's rate or a gauge's level, with bytes in millions. A series is a name and any labels, between commas.
func (p *period) mean(series string) float64 {
	if p == nil {
		return math.NaN()
	}
	parts := strings.Split(series, ",")
	name, of, scale := parts[0], p.levels, 1.0
	if strings.HasSuffix(name, "_total") || name == "cpu_seconds" {
		of = p.rates
	}
	if strings.Contains(name, "_bytes") {
		scale = 1e-6
	}
	return scale * of.sum(name, parts[1:]...)
}

package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"
)

// values are by series, such as "requests_total,code=ok,kind=read". Labels are in the order of their names.
type values map[string]float64

// A file is records in gob and gzip. Each is flushed, so the file of a sampler that was killed can be read.
type record struct {
	At      time.Time
	Names   []string // of the series that are new
	Changes []int64  // of all series so far, in their units
}

// unit returns the least change of a series that is kept.
func unit(series string) float64 {
	if strings.Contains(series, "seconds") {
		return 1e-6
	}
	return 1
}

type writer struct {
	zip     *gzip.Writer
	encoder *gob.Encoder
	indexes map[string]int
	last    []int64
}

func newWriter(to io.Writer) *writer {
	zip := gzip.NewWriter(to)
	return &writer{zip: zip, encoder: gob.NewEncoder(zip), indexes: map[string]int{}}
}

// write adds a sample. A series that it lacks keeps its value.
func (w *writer) write(at time.Time, v values) error {
	r := record{At: at, Changes: make([]int64, len(w.last))}
	for series, value := range v {
		i, known := w.indexes[series]
		if !known {
			i, w.indexes[series] = len(w.last), len(w.last)
			r.Names, r.Changes, w.last = append(r.Names, series), append(r.Changes, 0), append(w.last, 0)
		}
		now := int64(math.Round(value / unit(series)))
		r.Changes[i], w.last[i] = now-w.last[i], now
	}
	return errors.Join(w.encoder.Encode(&r), w.zip.Flush())
}

// A history is one file's samples.
type history struct {
	name    string
	series  []string
	times   []time.Time
	samples [][]int64
}

func readHistory(path string) (*history, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	h, decoder := &history{name: path}, gob.NewDecoder(zip)
	for last := []int64(nil); ; {
		var r record
		if err := decoder.Decode(&r); errors.Is(err, io.ErrUnexpectedEOF) && len(h.times) > 0 {
			return h, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for i, before := range last {
			r.Changes[i] += before
		}
		last, h.series = r.Changes, append(h.series, r.Names...)
		h.times, h.samples = append(h.times, r.At), append(h.samples, last)
	}
}

// A period is what one or more machines did between two times.
type period struct {
	name string
	// rates are by the second, and count on through a restart. levels are means.
	rates, levels values
}

// between has the intervals that end after one time, and by another. It is nil if there are none.
func (h *history) between(from, to time.Time) *period {
	rises, sums, seconds := make([]float64, len(h.series)), make([]float64, len(h.series)), 0.0
	for i := 1; i < len(h.times); i++ {
		if !h.times[i].After(from) || h.times[i].After(to) {
			continue
		}
		took := h.times[i].Sub(h.times[i-1]).Seconds()
		seconds += took
		for j, now := range h.samples[i] {
			sums[j] += float64(now) * took
			if before := h.samples[i-1]; j < len(before) && before[j] <= now {
				now -= before[j]
			}
			rises[j] += float64(now)
		}
	}
	if seconds == 0 {
		return nil
	}
	p := &period{h.name, values{}, values{}}
	for j, series := range h.series {
		p.rates[series], p.levels[series] = rises[j]*unit(series)/seconds, sums[j]*unit(series)/seconds
	}
	return p
}

// together adds periods up.
func together(periods []*period) *period {
	all := &period{"all", values{}, values{}}
	for _, p := range periods {
		for series, rate := range p.rates {
			all.rates[series] += rate
			all.levels[series] += p.levels[series]
		}
	}
	return all
}

// sum adds up the series of a name that have some labels, such as "kind=read".
func (v values) sum(name string, labels ...string) (sum float64) {
	for _, value := range v.by("", name, labels...) {
		sum += value
	}
	return sum
}

// by is sum for each value of another label.
func (v values) by(label, name string, labels ...string) values {
	sums := values{}
series:
	for series, value := range v {
		rest, ok := strings.CutPrefix(series, name)
		if !ok || rest != "" && rest[0] != ',' {
			continue
		}
		for _, l := range labels {
			if !strings.Contains(rest+",", ","+l+",") {
				continue series
			}
		}
		_, key, _ := strings.Cut(rest, ","+label+"=")
		key, _, _ = strings.Cut(key, ",")
		sums[key] += value
	}
	return sums
}

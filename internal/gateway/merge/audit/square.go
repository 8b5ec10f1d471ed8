package audit

import "slices"

// These index the four texts.
const (
	base = iota
	mine
	theirs
	result
)

// A fact has how often each text has it, and where it was last found.
type fact struct{ times, at [4]int32 }

// isCommon reports whether every text has it once. Such facts are the landmarks by which places are told.
func (f *fact) isCommon() bool { return f.times == [4]int32{1, 1, 1, 1} }

// A square is the four texts, without what they all begin and end with.
type square struct {
	rows      [4][]*fact
	landmarks [4][]*fact // between two nils, which stand for the text's ends
	passed    [4][]int   // for each of rows, the index of the last landmark before it
}

func squareOf(rows [4][]uint64) *square {
	agree := func(at func(row []uint64) int) bool {
		return !slices.ContainsFunc(rows[:], func(row []uint64) bool { return len(row) == 0 || row[at(row)] != rows[base][at(rows[base])] })
	}
	for agree(func([]uint64) int { return 0 }) {
		for t := range rows {
			rows[t] = rows[t][1:]
		}
	}
	for agree(func(row []uint64) int { return len(row) - 1 }) {
		for t := range rows {
			rows[t] = rows[t][:len(rows[t])-1]
		}
	}
	s := new(square)
	s.count(rows)
	s.numberRepeats()
	s.findLandmarks()
	return s
}

func (s *square) count(rows [4][]uint64) {
	facts, spare := make(map[uint64]*fact, len(rows[result])), []fact(nil)
	for t, row := range rows {
		s.rows[t] = make([]*fact, len(row))
		for i, digest := range row {
			f := facts[digest]
			if f == nil {
				if len(spare) == 0 {
					spare = make([]fact, len(row)/4+1)
				}
				f, spare = &spare[0], spare[1:]
				facts[digest] = f
			}
			s.rows[t][i], f.times[t], f.at[t] = f, f.times[t]+1, int32(i)
		}
	}
}

// numberRepeats makes a landmark of each copy of a fact that every text has equally often.
func (s *square) numberRepeats() {
	copies := map[*fact][]fact{}
	for t, row := range s.rows {
		for i, f := range slices.Backward(row) {
			if n := f.times[result]; n > 1 && f.times == [4]int32{n, n, n, n} {
				copies[f] = make([]fact, n)
			}
			if len(copies) > 0 && copies[f] != nil {
				f.times[t]--
				row[i] = &copies[f][f.times[t]]
				row[i].times[t], row[i].at[t] = 1, int32(i)
			}
		}
	}
}

func (s *square) findLandmarks() {
	for t, row := range s.rows {
		s.landmarks[t], s.passed[t] = make([]*fact, 1, len(row)+2), make([]int, len(row))
		for i, f := range row {
			if s.passed[t][i] = len(s.landmarks[t]) - 1; f.isCommon() {
				s.landmarks[t] = append(s.landmarks[t], f)
			}
		}
		s.landmarks[t] = append(s.landmarks[t], nil)
	}
}

// addsUp reports whether nothing is lost, repeated or made up, and nothing lies under another parent.
func (s *square) addsUp() bool {
	for _, row := range s.rows {
		if slices.ContainsFunc(row, func(f *fact) bool { return f.times[result] != f.times[theirs]+f.times[mine]-f.times[base] }) {
			return false
		}
	}
	return true
}

// keepsMoves reports whether the landmarks are in the order that each side has given them. No two sides may reorder the same ones.
func (s *square) keepsMoves() bool { return mergesByIndex(s.landmarks) }

func mergesByIndex(rows [4][]*fact) bool {
	if slices.ContainsFunc(rows[:], func(row []*fact) bool { return len(row) != len(rows[base]) }) {
		return false
	}
	for i, was := range rows[base] {
		m, t, r := rows[mine][i], rows[theirs][i], rows[result][i]
		if (m != was || r != t) && (t != was || r != m) {
			return false
		}
	}
	return true
}

// keepsPlaces reports whether what a side has added is where that put it, and whether it has moved nothing that the other has changed.
func (s *square) keepsPlaces(side int) bool {
	var last *fact // that it has added
	for i, f := range s.rows[side] {
		switch {
		case f.times[side] != 1:
		case f.times[base] == 1 && f.times[result] == 0:
			if !s.keepsALandmark(f, base, side) {
				return false
			}
		case f.times[base] == 0 && f.times[result] == 1:
			follows := last != nil && s.passed[side][last.at[side]] == s.passed[side][i]
			if !s.keepsALandmark(f, side, result) || follows && f.at[result] < last.at[result] {
				return false
			}
			last = f
		}
	}
	return true
}

// keepsALandmark reports whether a fact has the same landmark before it in two texts, or the same after it.
func (s *square) keepsALandmark(f *fact, in, and int) bool {
	i, j := s.passed[in][f.at[in]], s.passed[and][f.at[and]]
	return s.landmarks[in][i] == s.landmarks[and][j] || s.landmarks[in][i+1] == s.landmarks[and][j+1]
}

// keepsSides reports whether what the PUT has put between a landmark and something that another has changed stays on that side of the change.
func (s *square) keepsSides() bool {
	isLandmark := func(f *fact) bool { return f == nil || f.isCommon() }
	for _, f := range s.rows[mine] {
		if f.times != [4]int32{mine: 1, result: 1} {
			continue
		}
		for _, step := range []int32{-1, 1} {
			landmark, changed := s.beside(f, mine, -step), s.beside(f, mine, step)
			onlyAdds := isLandmark(landmark) && changed != nil && changed.times == [4]int32{base: 1, mine: 1} && s.beside(changed, base, -step) == landmark
			if onlyAdds && !isLandmark(s.beside(f, result, -step)) && isLandmark(s.beside(f, result, step)) {
				return false
			}
		}
	}
	return true
}

// beside returns the neighbour of a fact that a text has once, or nil at an end.
func (s *square) beside(f *fact, in int, step int32) *fact {
	if at := int(f.at[in] + step); 0 <= at && at < len(s.rows[in]) {
		return s.rows[in][at]
	}
	return nil
}

// keepsRepeats reports whether it is plain which of some identical facts a side has taken out.
func (s *square) keepsRepeats() bool {
	fewer := func(f *fact) bool { return f.times[base] > 1 && min(f.times[mine], f.times[theirs]) < f.times[base] }
	isOneSide := func(side, other int) bool {
		return slices.Equal(s.rows[other], s.rows[base]) && slices.Equal(s.rows[side], s.rows[result])
	}
	return !slices.ContainsFunc(s.rows[base], fewer) || mergesByIndex(s.rows) || isOneSide(mine, theirs) || isOneSide(theirs, mine)
}

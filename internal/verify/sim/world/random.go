package world

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

func chance(p float64) bool { return rand.Float64() < p }

func pick[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

// some returns n of the choices, or all if they are fewer, in random order.
func some[T any](n int, choices []T) []T {
	choices = slices.Clone(choices)
	rand.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	return choices[:min(n, len(choices))]
}

// spread returns a duration of any order of magnitude between two, with equal chance.
func spread(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), rand.Float64()))
}

package main

import "math"

const (
	loadStep         = 1.5
	minLoad, maxLoad = 0.05, 20
	// The search ends when a load that holds is this close to one that does not.
	resolution = 1.12
)

// search looks for the highest load that holds. It starts at the peak, steps
// up or down until the answer changes, and then halves the interval.
func search(holds func(load float64) (bool, error)) error {
	held, failed := 0.0, math.Inf(1)
	for load := 1.0; minLoad <= load && load <= maxLoad && failed/held > resolution; {
		ok, err := holds(load)
		if err != nil {
			return err
		}
		if ok {
			held = load
		} else {
			failed = load
		}
		switch {
		case math.IsInf(failed, 1):
			load = held * loadStep
		case held == 0:
			load = failed / loadStep
		default:
			load = math.Sqrt(held * failed)
		}
		load = math.Round(load*1000) / 1000
	}
	return nil
}

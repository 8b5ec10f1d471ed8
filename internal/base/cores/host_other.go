//go:build !linux

package cores

func readHost() hostTimes { return hostTimes{} }

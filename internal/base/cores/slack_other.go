//go:build !linux

package cores

// LoosenTimers does nothing on this system.
func LoosenTimers() {}

// TightenTimers does nothing on this system.
func TightenTimers() {}

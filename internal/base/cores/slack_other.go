//go:build !linux

package cores

// LoosenTimers does nothing on this system.
func LoosenTimers() {}

// TightenTimers does nothing on this system.
func TightenTimers() {}

// Lengthy only runs the work on this system.
func Lengthy(work func()) { work() }

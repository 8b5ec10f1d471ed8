package admission

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func knob(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var first *sway
var kLog = knob("KLOG", 0)

func logf(s *sway, f string, a ...any) {
	if kLog == 0 {
		return
	}
	if first == nil {
		first = s
	}
	if first == s {
		fmt.Printf(time.Now().Format("04:05.0 ")+f+"\n", a...)
	}
}

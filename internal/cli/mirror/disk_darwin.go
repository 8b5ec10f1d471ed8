package mirror

import (
	"os"
	"syscall"
	"time"
)

func changedAt(stat *syscall.Stat_t) time.Time { return time.Unix(stat.Ctimespec.Unix()) }

func birthOf(f *os.File) int64 {
	info, err := f.Stat()
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Birthtimespec.Nano()
}

func writerOf(*os.File) writing { return writerUnknown }

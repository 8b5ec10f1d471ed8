package kernel

// EachEmpty calls f with the index of each socket that has nothing to read.
func EachEmpty(fds []int, f func(int)) {
	for i, fd := range fds {
		if !Readable(fd) {
			f(i)
		}
	}
}

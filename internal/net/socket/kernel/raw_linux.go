package kernel

import (
	"encoding/binary"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No call on a non-blocking socket waits, so Go's scheduler need not be told of it.
// These stand in for the functions of package unix, which do tell it.

func errorOf(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

// Accept takes a connection from a listener's queue. It spares the second system call, with which unix.Accept4 asks for the socket's protocol.
func Accept(listening int) (fd int, peer netip.AddrPort, _ error) {
	var address unix.RawSockaddrInet6 // which is the larger, and has its port in the same place
	size := uint32(unsafe.Sizeof(address))
	accepted, _, errno := syscall.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listening),
		uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, peer, errno
	}
	host := netip.AddrFrom16(address.Addr).Unmap()
	if address.Family == unix.AF_INET {
		host = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&address)).Addr)
	}
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&address.Port))[:])
	return int(accepted), netip.AddrPortFrom(host, port), nil
}

// queued returns the bytes in one of a socket's queues.
func queued(fd int, queue uintptr) int {
	var bytes int32
	_, _, _ = syscall.RawSyscall(unix.SYS_IOCTL, uintptr(fd), queue, uintptr(unsafe.Pointer(&bytes)))
	return int(bytes)
}

func takeError(fd int) syscall.Errno {
	var errno int32
	size := uint32(unsafe.Sizeof(errno))
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_ERROR,
		uintptr(unsafe.Pointer(&errno)), uintptr(unsafe.Pointer(&size)), 0)
	return syscall.Errno(errno)
}

func pollNow(fd *unix.PollFd) (int, error) {
	var noWait unix.Timespec
	n, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fd)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return int(n), errorOf(errno)
}

func tcpInfo(fd int) (info unix.TCPInfo, ok bool) {
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno == 0
}

func epollControl(epoll int, op uintptr, fd int, event Event) error {
	_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll), op, uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	return errorOf(errno)
}

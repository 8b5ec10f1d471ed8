//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// nowNs reads a clock that all processes of the machine share.
func nowNs() int64 { return time.Now().UnixNano() }

func cpuSeconds() float64 {
	var u unix.Rusage
	must(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

// An alarm sleeps on a timerfd, because the runtime rounds short sleeps up to a millisecond.
type alarm struct {
	fd   int
	file *os.File
}

func newAlarm() alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	must(err)
	return alarm{fd, os.NewFile(uintptr(fd), "alarm")}
}

func (a alarm) sleepUntil(ns int64) {
	if ns -= nowNs(); ns > 0 {
		must(unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(ns)}, nil))
		_, err := a.file.Read(make([]byte, 8))
		must(err)
	}
}

// A disk is a recycled write-ahead log: its blocks exist already, so a sync writes no metadata.
type disk struct {
	file     *os.File
	offset   int64
	unsynced []byte
}

const diskBytes = 8 << 20

func openDisk(dir string, self int) *disk {
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprint("trials-wal-", self)), os.O_CREATE|os.O_RDWR, 0o600)
	must(err)
	d := &disk{file: file}
	info, err := file.Stat()
	must(err)
	for at := info.Size(); at < diskBytes; at += 4096 {
		_, err = file.WriteAt(make([]byte, 4096), at)
		must(err)
	}
	must(file.Sync())
	return d
}

func (d *disk) sync() {
	if d.offset+int64(len(d.unsynced)) > diskBytes {
		d.offset = 0
	}
	size, err := d.file.WriteAt(d.unsynced, d.offset)
	must(err)
	must(unix.Fdatasync(int(d.file.Fd())))
	d.offset, d.unsynced = d.offset+int64(size), d.unsynced[:0]
}

// A mesh joins a node to every other by one TCP connection each way.
type mesh struct {
	peers   []net.Conn
	inbox   chan []byte
	delayed chan flight
	delayNs int64
}

// A flight is one turn's frames, by peer.
type flight struct {
	dueNs  int64
	frames [][]byte
}

const frameHeaderBytes = 4

func connect(c config, self int) *mesh {
	address := func(i int) string { return fmt.Sprint("127.0.0.1:", c.port+i) }
	m := &mesh{make([]net.Conn, c.Nodes), make(chan []byte, 1<<14), make(chan flight, 1<<10), int64(c.RTTMs * 1e6 / 2)}
	listener, err := net.Listen("tcp", address(self))
	must(err)
	for i := range m.peers {
		for tries := 0; i != self && m.peers[i] == nil; tries++ {
			if m.peers[i], err = net.Dial("tcp", address(i)); tries > 1000 {
				must(err)
			} else if err != nil {
				time.Sleep(5 * time.Millisecond)
			}
		}
	}
	for range c.Nodes - 1 {
		conn, err := listener.Accept()
		must(err)
		go m.receive(bufio.NewReaderSize(conn, 64<<10))
	}
	go func() {
		alarm := newAlarm()
		for f := range m.delayed {
			alarm.sleepUntil(f.dueNs)
			m.write(f.frames)
		}
	}()
	return m
}

func (m *mesh) receive(r io.Reader) {
	header := make([]byte, frameHeaderBytes)
	for {
		if _, err := io.ReadFull(r, header); err != nil {
			return
		}
		frame := make([]byte, binary.BigEndian.Uint32(header))
		if _, err := io.ReadFull(r, frame); err != nil {
			return
		}
		m.inbox <- frame
	}
}

func (m *mesh) send(frames [][]byte) {
	if m.delayNs == 0 {
		m.write(frames)
		return
	}
	m.delayed <- flight{nowNs() + m.delayNs, frames}
}

func (m *mesh) write(frames [][]byte) {
	for i, frame := range frames {
		if frame != nil {
			binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
			_, _ = m.peers[i].Write(frame) // fails only when the run is over; otherwise the run times out
		}
	}
}

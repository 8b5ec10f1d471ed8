package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mtu = 8900 // as between the zones of a cloud
	// packetsUnderWay is how many a zone may have sent that have yet to arrive.
	packetsUnderWay = 4096
	// A zone's address is 10.0.NUMBER.1, so this byte of an IPv4 packet says where it goes.
	zoneByte = 18
)

// A zone is a network namespace, which ends with this process and those in it. Its one link is a TUN device, and
// this process carries the packets: not every kernel has netem, and they are to be counted and dropped anyway.
type zone struct {
	number         int
	namespace, tun int // descriptors
	cut            atomic.Bool
	sentBytes      atomic.Int64
	// These count the packets that have arrived, and how long they took.
	carried, carriedNanos atomic.Int64
}

func (z *zone) name() string { return string(rune('a' + z.number)) }
func (z *zone) host() string { return fmt.Sprintf("10.0.%d.1", z.number) }

// inside returns a command line that runs another in the zone.
func (z *zone) inside(argv ...string) []string {
	return append([]string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), z.namespace)}, argv...)
}

// connectZones makes some zones, a round trip apart.
func connectZones(ctx context.Context, count int, roundTrip time.Duration) (zones []*zone, err error) {
	for number := range count {
		z, made := &zone{number: number}, make(chan error)
		go func() {
			runtime.LockOSThread() // for good, so no other goroutine runs in the namespace
			made <- z.create()
		}()
		if err := <-made; err != nil {
			return nil, fmt.Errorf("making a network namespace, which takes root: %w", err)
		}
		argv := z.inside("sh", "-c", fmt.Sprintf("ip link set lo up && ip address add %s/16 dev zones && ip link set zones up mtu %d txqueuelen %d", z.host(), mtu, packetsUnderWay))
		if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("setting up a zone's link: %w\n%s", err, output)
		}
		zones = append(zones, z)
	}
	for _, z := range zones {
		sent, spare := make(chan packet, packetsUnderWay), make(chan []byte, packetsUnderWay)
		for range packetsUnderWay {
			spare <- make([]byte, mtu)
		}
		go z.collect(spare, sent)
		go z.deliver(sent, spare, zones, roundTrip/2)
	}
	return zones, nil
}

func (z *zone) create() (err error) {
	if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	if z.namespace, err = unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	z.tun, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	device, _ := unix.NewIfreq("zones") // the name is short enough
	device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return errors.Join(err, unix.IoctlIfreq(z.tun, unix.TUNSETIFF, device))
}

type packet struct {
	bytes []byte
	sent  time.Time
}

// collect takes the packets that leave the zone.
func (z *zone) collect(spare chan []byte, sent chan<- packet) {
	for buffer := range spare {
		if n, _ := unix.Read(z.tun, buffer[:mtu]); n > zoneByte && buffer[0]>>4 == 4 {
			sent <- packet{buffer[:n], time.Now()}
		} else {
			spare <- buffer
		}
	}
}

// deliver hands each of them to its zone after a delay.
func (z *zone) deliver(sent <-chan packet, spare chan<- []byte, zones []*zone, delay time.Duration) {
	for p := range sent {
		for left := delay - time.Since(p.sent); left > 0; left = delay - time.Since(p.sent) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // time.Sleep may add a millisecond
		}
		if to := zones[int(p.bytes[zoneByte])%len(zones)]; !z.cut.Load() && !to.cut.Load() {
			_, _ = unix.Write(to.tun, p.bytes) // or it is lost, like any packet
			z.sentBytes.Add(int64(len(p.bytes)))
			z.carried.Add(1)
			z.carriedNanos.Add(int64(time.Since(p.sent)))
		}
		spare <- p.bytes
	}
}

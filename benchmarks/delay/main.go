//go:build linux

// Command delay runs a command in a network namespace that delays every UDP datagram, as netem would.
//
// With meshlab's --rtt the relays hold their own datagrams. That costs a quiet relay a wake-up for each, and a busy one
// releases them only with its next batch. Here the relays see a real network, whichever version they are.
//
// Usage: delay [-rtt 80ms] COMMAND [ARGUMENT...]
//
// It needs ip, /dev/net/tun, and either root or user namespaces. Only IPv4 is delayed.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/gammazero/deque"
	"golang.org/x/sys/unix"
)

const (
	deviceName    = "delay"
	maxPacketSize = 1500
	// innerName is the name of the copy of this program that runs in the new namespace.
	innerName = "delay-in-namespace"
)

// routingCommands send outgoing datagrams to the device, although their destinations are local.
var routingCommands = []string{
	"link set lo up",
	"link set " + deviceName + " txqueuelen 30000 up",
	"route add default dev " + deviceName + " src 127.0.0.1 table 100",
	"rule add priority 1 iif lo ipproto udp table 100",
	"rule add priority 2 table local",
	"rule delete priority 0",
}

func main() {
	roundTrip := flag.Duration("rtt", 80*time.Millisecond, "round-trip time to add")
	flag.Parse()
	var err error
	switch {
	case flag.NArg() == 0 || *roundTrip <= 0:
		err = errors.New("expected a positive -rtt and a command")
	case os.Args[0] == innerName:
		err = runDelayed(*roundTrip/2, exec.Command(flag.Arg(0), flag.Args()[1:]...))
	default:
		err = enterNamespace()
	}
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		os.Exit(exitError.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "delay:", err)
		os.Exit(1)
	}
}

func runAttached(command *exec.Cmd) error {
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}

func enterNamespace() error {
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Args[0] = innerName
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if os.Geteuid() != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWNET | syscall.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		}
	}
	return runAttached(command)
}

func runDelayed(delay time.Duration, command *exec.Cmd) error {
	device, err := openDevice()
	if err != nil {
		return fmt.Errorf("create the TUN device: %w", err)
	}
	if err := configureRouting(); err != nil {
		return err
	}
	result := make(chan error, 2)
	go func() { result <- reflectPackets(device, delay) }()
	go func() { result <- runAttached(command) }()
	return <-result
}

func openDevice() (descriptor int, err error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return 0, err
	}
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return descriptor, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

func configureRouting() error {
	for setting, value := range map[string]string{"all/route_localnet": "1", "all/accept_local": "1", "all/rp_filter": "0", deviceName + "/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0); err != nil {
			return err
		}
	}
	for _, arguments := range routingCommands {
		if output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
			return fmt.Errorf("ip %s: %s", arguments, cmp.Or(string(output), err.Error()))
		}
	}
	return nil
}

type delayedPacket struct {
	data  [maxPacketSize]byte
	size  int
	dueAt time.Time
}

// reflectPackets writes each packet that it reads from device back to it, after delay.
func reflectPackets(device int, delay time.Duration) error {
	var queue deque.Deque[*delayedPacket]
	next := new(delayedPacket)
	for {
		size, err := unix.Read(device, next.data[:])
		isEmpty := errors.Is(err, unix.EAGAIN)
		if err == nil {
			next.size, next.dueAt = size, time.Now().Add(delay)
			queue.PushBack(next)
			next = new(delayedPacket)
		} else if !isEmpty {
			return fmt.Errorf("read from the TUN device: %w", err)
		}
		timeout := time.Hour
		if queue.Len() > 0 {
			timeout = time.Until(queue.Front().dueAt)
		}
		if timeout <= 0 {
			packet := queue.PopFront()
			_, _ = unix.Write(device, packet.data[:packet.size]) // a refusal is a lost datagram
		} else if isEmpty {
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(timeout))), nil) // the loop repeats it
		}
	}
}

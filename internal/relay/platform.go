package relay

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// Platform is what a relay needs from its machine. NewSystemPlatform is the operating system, and package
// relaytest has one that runs in virtual time.
//
// Two things are not part of it. Outgoing connections use the network of the context; see package dial. Small files
// outside the logs, such as the settings and the account store, are always files of the operating system.
type Platform struct {
	Clock         Clock
	Network       Network
	OpenDirectory disk.Opener
	// VolatileDirectory is a file system that a reboot empties, and that no restore of a disk includes.
	VolatileDirectory string
	// IsBootIDReplaced is the result of disk.IsBootIDReplaced.
	IsBootIDReplaced bool
	// EpochWorkerCommand is cache.Cache.WorkerCommand.
	EpochWorkerCommand []string
	// WatchConditions sends to signals whenever the file of a test network's conditions has changed.
	WatchConditions func(signals chan<- os.Signal) (stop func())
	// OwnsProcess lets the relay set GOMAXPROCS and GOGC by its load, and remap its code.
	OwnsProcess bool
}

// Clock is the clocks of a machine. It is safe for concurrent use.
type Clock interface {
	// ReadClocks returns the time that the machine has run since some fixed moment, and the calendar time.
	ReadClocks() (runningTime time.Duration, calendar time.Time)
	// ReadSuspendedTime returns how long the machine has been suspended since it booted.
	ReadSuspendedTime() time.Duration
	// ReadUptime returns the time since the machine booted, including any suspend.
	ReadUptime() time.Duration
	// ReadRawUptime is ReadUptime without the slews of an NTP client.
	ReadRawUptime() time.Duration
	// NewTimer has the contract of rawio.NewTimer.
	NewTimer(expire func() (suspend bool)) (Timer, error)
}

// Timer has the contract of rawio.Timer.
type Timer interface {
	Reset(delay time.Duration)
	Close()
}

// Network is the listening sockets, addresses and resolver of a machine.
type Network interface {
	ListenUDP(address string) (Socket, error)
	ListenTCP(address string) (net.Listener, error)
	// ListAddresses has the contract of net.InterfaceAddrs.
	ListAddresses() ([]net.Addr, error)
	// LookupNetIP has the contract of net.Resolver.LookupNetIP.
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Socket has the contract of udp.Socket.
type Socket interface {
	NewSender(counters *counter.Set) (*udp.Sender, error)
	Receive(handle func(batch []udp.Datagram, hasMore bool)) error
	Pause(duration time.Duration)
	LocalEndpoint() netip.AddrPort
	HasCappedBufferOverflowed() bool
	Close() error
}

// NewSystemPlatform returns the Platform of a hypermesh process.
func NewSystemPlatform() (Platform, error) {
	worker, err := cache.FindWorkerCommand()
	return Platform{
		Clock: newOSClock(), Network: osNetwork{net.DefaultResolver}, OpenDirectory: disk.OpenSystemDirectory,
		VolatileDirectory: sharedMemoryDirectory, EpochWorkerCommand: worker, WatchConditions: watchConditionsSignal, OwnsProcess: true,
		IsBootIDReplaced: disk.IsBootIDReplaced(),
	}, err
}

func watchConditionsSignal(signals chan<- os.Signal) (stop func()) {
	signal.Notify(signals, config.ConditionsSignal)
	return func() { signal.Stop(signals) }
}

type osClock struct{ created time.Time }

func newOSClock() *osClock { return &osClock{time.Now()} }

func (c *osClock) ReadClocks() (runningTime time.Duration, calendar time.Time) {
	now := time.Now()
	return now.Sub(c.created), now.Round(0)
}

func (*osClock) ReadSuspendedTime() time.Duration { return rawio.ReadSuspendedTime() }

func (*osClock) ReadUptime() time.Duration { return rawio.ReadUptime() }

func (*osClock) ReadRawUptime() time.Duration { return rawio.ReadRawUptime() }

func (*osClock) NewTimer(expire func() (suspend bool)) (Timer, error) { return rawio.NewTimer(expire) }

type osNetwork struct{ *net.Resolver }

func (osNetwork) ListenUDP(address string) (Socket, error) { return udp.Listen(address) }

func (osNetwork) ListenTCP(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (osNetwork) ListAddresses() ([]net.Addr, error) { return net.InterfaceAddrs() }

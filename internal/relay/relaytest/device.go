package relaytest

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/command"
	"mosaiccommons.example/hypermesh/internal/dial"
)

// Device is a machine for clients whose connections a test can break. No Partition affects it.
type Device struct {
	mesh      *Mesh
	process   *process
	isOffline atomic.Bool
}

// AddDevice returns a new machine that is online.
func (m *Mesh) AddDevice() *Device { return m.addDevice(newMachine(m.network)) }

func (m *Mesh) addDevice(host *machine) *Device {
	d := &Device{mesh: m, process: host.newProcess()}
	m.devices = append(m.devices, d)
	return d
}

// Dial has the contract of client.Options.Dial.
func (d *Device) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if d.isOffline.Load() {
		return nil, newSocketError("dial", syscall.ENETUNREACH)
	}
	return d.process.dial(ctx, network, address)
}

// NewClient is Account.API on this device.
func (d *Device) NewClient(account *Account) *client.Account {
	return Must(client.New(account.Home.GetURL(), client.Options{Dial: d.Dial})).Account(account.Handle, account.Token)
}

// ResetConnections closes the device's open connections.
func (d *Device) ResetConnections() { d.process.closeConnections() }

// GoOffline is ResetConnections, and makes every dial fail until GoOnline.
func (d *Device) GoOffline() {
	d.isOffline.Store(true)
	d.ResetConnections()
}

// GoOnline ends GoOffline.
func (d *Device) GoOnline() { d.isOffline.Store(false) }

// Command is one run of the hypermesh program.
type Command struct {
	// Interrupt acts as SIGINT does.
	Interrupt context.CancelFunc

	output, diagnostics logBuffer
	exited              chan struct{}
	err                 error // valid once exited is closed
}

// StartCommand runs "hypermesh ARGUMENTS" in the background. Paths must be absolute; see Mesh.GetPath.
func (d *Device) StartCommand(arguments ...string) *Command {
	ctx, cancel := context.WithCancel(dial.NewContext(d.process.lifetime, d.Dial))
	c, root := &Command{Interrupt: cancel, exited: make(chan struct{})}, command.NewRoot()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(""))
	root.SetOut(&c.output)
	root.SetErr(&c.diagnostics)
	go func() {
		defer close(c.exited)
		err := root.ExecuteContext(ctx)
		line := strings.ReplaceAll(strings.Join(arguments, " "), d.mesh.directory+"/", "")
		d.mesh.Logf("hypermesh %s: error=%v %s", line, err, strings.TrimSpace(c.ReadDiagnostics()))
		if err != nil {
			c.err = fmt.Errorf("hypermesh %s: %w", line, err)
		}
	}()
	return c
}

// ReadOutput returns the standard output so far.
func (c *Command) ReadOutput() string { return c.output.String() }

// ReadDiagnostics returns the standard error so far.
func (c *Command) ReadDiagnostics() string { return c.diagnostics.String() }

// HasExited reports whether Wait would return at once.
func (c *Command) HasExited() bool { return isClosed(c.exited) }

// Wait returns the whole standard output once the command has exited.
func (c *Command) Wait() (output string, err error) {
	<-c.exited
	return c.ReadOutput(), c.err
}

// WaitForOutput ends the test unless the standard output contains text within timeout.
func (c *Command) WaitForOutput(timeout time.Duration, text string) {
	if !Poll(timeout, func() bool { return strings.Contains(c.ReadOutput(), text) }) {
		Failf("timeout after %v: the command has printed %q, expected %q", timeout, c.ReadOutput(), text)
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

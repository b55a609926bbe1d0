package cluster

import (
	"context"
	"io"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	// ReadyTimeout is the default limit on the time from starting the relays until all are ready.
	ReadyTimeout = 5 * time.Minute

	stopTimeout      = 10 * time.Second   // from SIGTERM to SIGKILL
	responseTimeout  = workload.MaxOffset // outlasts any pause: an abandoned send has no order
	replicaTimeout   = 15 * time.Second
	progressInterval = 5 * time.Second
	parallelism      = 32 // of steps that mostly wait for the disk or for a relay
)

// Cluster is a test network that this process launched.
type Cluster struct {
	Processes []*Process // by ascending index, one for each machine; a shard has only its own

	options    Options
	seed       identity.Seed // of the publisher, and of the groups' secrets; set only by create
	descriptor *Descriptor
	lock       io.Closer
	ports      PortReservation
	watchdog   *watchdog // nil if the relays are detached
}

// New prepares the directory of a cluster whose first epoch is snapshot, which must have test
// keys. With Options.Resume it ignores snapshot and placement. It starts no relay. The caller
// must call Stop, or Release to leave detached relays running.
func New(ctx context.Context, options Options, snapshot *graph.Snapshot, placement *workload.Placement) (*Cluster, error) {
	c := &Cluster{options: options}
	if err := c.open(ctx, snapshot, placement); err != nil {
		c.Release()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) open(ctx context.Context, snapshot *graph.Snapshot, placement *workload.Placement) (err error) {
	if err := c.options.Validate(); err != nil {
		return err
	}
	if c.options.Directory, err = filepath.Abs(c.options.Directory); err != nil {
		return err
	}
	if c.lock, err = lockDirectory(c.options.Directory); err != nil {
		return err
	}
	if err := stopPublisher(ctx, c.options.Directory); err != nil { // of relays that were killed
		return err
	}
	if err := waitForDescendants(ctx, c.options.Directory); err != nil {
		return err
	}
	if c.options.Resume {
		err = c.resume()
	} else {
		err = c.create(ctx, snapshot, placement)
	}
	if err != nil {
		return err
	}
	for index := range c.descriptor.Relays {
		relay := &c.descriptor.Relays[index]
		shared, err := client.New(relay.APIURL, client.Options{MinResponseTimeout: responseTimeout, OtherURLs: relay.ListOtherURLs()})
		if err != nil {
			return err
		}
		for _, machine := range relay.ListMachines() {
			process := &Process{Relay: relay, Machine: machine, Client: shared, cluster: c}
			if process.IsInGroup() {
				if process.machineClient, err = client.New(machine.APIURL, client.Options{}); err != nil {
					return err
				}
			}
			c.Processes = append(c.Processes, process)
		}
	}
	// Children inherit this, so the signal cannot kill a relay that has not installed its handler yet.
	signal.Ignore(config.ConditionsSignal)
	if !c.options.Detached {
		c.watchdog, err = startWatchdog()
	}
	return err
}

// resume loads the cluster in the directory, and replaces the program that its relays run.
func (c *Cluster) resume() (err error) {
	if c.descriptor, err = Load(c.options.Directory); err != nil {
		return err
	}
	return c.installCommands()
}

// runParallel calls work for each index below count, and returns the first error.
func runParallel(count int, work func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for index := range count {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// ForEach calls work for several processes at a time, and returns the first error.
func ForEach(processes []*Process, work func(*Process) error) error {
	return runParallel(len(processes), func(index int) error { return work(processes[index]) })
}

// Start starts those of processes that are not running, and records their IDs in DescriptorFile.
func (c *Cluster) Start(processes []*Process) error {
	c.options.ReportProgress("starting %d relays", len(processes))
	if err := ForEach(processes, (*Process).Start); err != nil {
		return err
	}
	current := Descriptor{Version: descriptorVersion}
	for _, process := range c.Processes {
		if count := len(current.Relays); count == 0 || current.Relays[count-1].Index != process.Index {
			current.Relays = append(current.Relays, Relay{Index: process.Index, Accounts: process.Accounts, RemoteURLs: process.RemoteURLs})
		}
		relay := &current.Relays[len(current.Relays)-1]
		process.mutex.Lock()
		if relay.Machine = *process.Machine; process.IsInGroup() {
			relay.Machines = append(relay.Machines, relay.Machine)
		}
		process.mutex.Unlock()
	}
	return current.write(c.options.Directory)
}

// WaitReady returns when each of processes has been ready and its group balanced, or one has exited, or ctx ends.
func (c *Cluster) WaitReady(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	var readyCount atomic.Int64
	for _, process := range processes {
		group.Go(func() error {
			defer readyCount.Add(1)
			if process.IsInGroup() {
				return process.waitUntilBalanced(ctx)
			}
			return process.WaitReady(ctx)
		})
	}
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() {
		for clock.Sleep(ctx, progressInterval) {
			c.options.ReportProgress("%d of %d relays are ready", readyCount.Load(), len(processes))
		}
	})
	return group.Wait()
}

// WaitReplicated returns when every relay has two replicas, so that any one relay may fail. A relay that has met only one
// peer is ready without that, because it does not know the cluster's size. Limits can forbid it, so replicaTimeout is no error.
func (c *Cluster) WaitReplicated(ctx context.Context) {
	const replicaCount, pollInterval = 2, 50 * time.Millisecond
	if len(c.Processes) <= replicaCount {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	for _, process := range c.Processes {
		for !process.IsInGroup() && process.countReplicasPerShard(ctx) < replicaCount {
			if !clock.Sleep(ctx, pollInterval) {
				return
			}
		}
	}
}

// Stop ends every relay with signal, kills those that outlast stopTimeout, waits for their children, and calls Release.
func (c *Cluster) Stop(signal syscall.Signal) {
	SignalAll(c.Processes, signal)
	SignalAll(c.Processes, syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { SignalAll(c.Processes, syscall.SIGKILL) })
	defer timer.Stop()
	for _, process := range c.Processes {
		process.WaitExit()
	}
	c.watchdog.killGroup() // and so the publisher
	if err := waitForDescendants(context.Background(), c.options.Directory); err != nil {
		c.options.ReportProgress("%v", err)
	}
	c.Release()
}

// SignalAll sends signal to each of processes that is running.
func SignalAll(processes []*Process, signal syscall.Signal) {
	for _, process := range processes {
		process.Signal(signal)
	}
}

// Release frees the launcher's resources. Only detached relays survive it.
func (c *Cluster) Release() {
	c.watchdog.killGroup()
	c.ports.Release()
	for _, process := range c.Processes {
		process.Client.Close()
		process.getMachineClient().Close()
	}
	if c.lock != nil {
		c.lock.Close()
	}
}

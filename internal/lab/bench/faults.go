package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// scrapeLead is how long before it stops a relay the bench reads that relay's counters.
const scrapeLead = 100 * time.Millisecond

// injectFaults applies the faults from offset resumedAt on, and undoes them all at the end.
func (r *run) injectFaults(ctx context.Context, resumedAt time.Duration) {
	faults := slices.DeleteFunc(r.load.ListFaultsWithRecovery(), func(fault workload.Fault) bool { return fault.Offset < resumedAt })
	r.workers.Go(func() {
		for _, fault := range faults {
			if fault.Action.ChangesProcess() && fault.Action != workload.Resume && r.sleepUntil(ctx, fault.Offset-scrapeLead) {
				r.workers.Go(func() { r.monitor.scrape(ctx, r.selectProcesses(fault.Relays)) })
			}
		}
	})
	for _, fault := range faults {
		if !r.sleepUntil(ctx, fault.Offset) {
			return
		}
		if err := r.applyFault(ctx, fault); err != nil {
			r.handleError(fmt.Errorf("%s at %v: %w", fault.Action, fault.Offset, err))
		}
	}
}

func (r *run) selectProcesses(relays []int) (processes []*cluster.Process) {
	for _, index := range relays {
		if relay := r.relays[index]; relay != nil && relay.group != nil {
			processes = append(processes, relay.group.machines...)
		} else if relay != nil {
			processes = append(processes, relay.Process)
		}
	}
	return processes
}

func (r *run) applyFault(ctx context.Context, fault workload.Fault) error {
	if fault.Action.ChangesPartition() {
		return r.applyPartition(fault)
	} else if !fault.Action.ChangesProcess() {
		return nil
	}
	var groups errgroup.Group
	for _, index := range fault.Relays {
		if relay := r.relays[index]; relay != nil && relay.group != nil {
			groups.Go(func() error { return relay.group.applyFault(ctx, fault.Action) })
		}
	}
	processes := slices.DeleteFunc(r.selectProcesses(fault.Relays), (*cluster.Process).IsInGroup)
	for _, process := range processes { // signals first, so that the relays fail together
		r.relays[process.Index].signalFault(ctx, fault.Action)
	}
	err := cluster.ForEach(processes, func(process *cluster.Process) error {
		switch fault.Action {
		case workload.Wipe:
			process.WaitExit()
			return os.RemoveAll(process.DataDirectory)
		case workload.Restart:
			process.WaitExit()
			return r.relays[process.Index].restart(ctx)
		default:
			return nil
		}
	})
	return errors.Join(err, groups.Wait())
}

func (c *relayClient) signalFault(ctx context.Context, action workload.Action) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if action != workload.Resume {
		c.faultCount++
		c.recordAvailability((*history.Recorder).RecordRelayDown)
	}
	c.trackFault(action)
	switch action {
	case workload.Kill, workload.Wipe, workload.Restart:
		c.isKilled = true
		c.Signal(syscall.SIGKILL)
	case workload.Pause:
		c.Signal(syscall.SIGSTOP)
	case workload.Resume:
		if !c.isKilled {
			c.Signal(syscall.SIGCONT)
			c.run.handleError(c.Start()) // a shard that resumed during the pause has no process for it
			c.observeReturn(ctx)
		}
	}
}

func (c *relayClient) restart(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isKilled, c.isStarting = false, true
	if err := c.Start(); err != nil {
		return err
	}
	c.observeReturn(ctx)
	return nil
}

// observeReturn records the relay as up: at once after a pause, and otherwise when it is ready.
// The caller holds c.mutex.
func (c *relayClient) observeReturn(ctx context.Context) {
	if !c.isStarting {
		c.recordAvailability((*history.Recorder).RecordRelayUp)
		return
	}
	faultCount, began := c.faultCount, time.Now()
	c.run.workers.Go(func() {
		err := c.WaitReady(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil && c.faultCount == faultCount {
			c.isStarting = false
			c.recordAvailability((*history.Recorder).RecordRelayUp)
			c.run.monitor.addRestartTime(time.Since(began))
		}
	})
}

// recordAvailability does nothing in a shard, whose history has the schedule instead.
func (c *relayClient) recordAvailability(record func(*history.Recorder, time.Duration, int)) {
	if !c.run.isSharded() {
		c.run.record(func(recorder *history.Recorder, now time.Duration) { record(recorder, now, c.Index) })
	}
}

// applyPartition makes each side drop what it would send to the other. A shard does not know the
// endpoints of other machines' relays, so there a partition only announces a cut in the network.
func (r *run) applyPartition(fault workload.Fault) error {
	if r.isSharded() {
		return nil
	}
	isListed := func(relay *cluster.Process) bool {
		_, found := slices.BinarySearch(fault.Relays, relay.Index)
		return found
	}
	sides := map[bool][]netip.AddrPort{}
	for _, relay := range r.cluster.Processes {
		address, err := net.ResolveUDPAddr("udp", relay.Endpoint)
		if err != nil {
			return err
		}
		if side := isListed(relay); !side || fault.Action != workload.PartitionOneWay {
			sides[side] = append(sides[side], netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)))
		}
	}
	err := r.updateConditions(func(relay *cluster.Process, conditions *config.Conditions) {
		conditions.Blocked = sides[!isListed(relay)]
	})
	r.record(func(recorder *history.Recorder, now time.Duration) { recorder.RecordPartition(now, fault.Relays) })
	return err
}

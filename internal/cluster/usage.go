package cluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// clockTick is the unit of CPU times in /proc on every architecture that Go supports.
const clockTick = 10 * time.Millisecond

// Usage is the resource use of a relay. Without /proc, it covers only processes that have exited.
type Usage struct {
	RelayCPU     time.Duration // user and system time of the relay's own processes
	SystemCPU    time.Duration // the part of RelayCPU spent in the kernel
	EmbeddingCPU time.Duration // of their finished children, which compute addresses
	PrivateBytes int64         // resident memory of the running process that no file backs
}

// sampleUsage keeps the previous sample if the process cannot be read.
func (i *incarnation) sampleUsage() {
	process, err := procfs.NewProc(i.process.Pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		i.usage.RelayCPU = time.Duration(stat.UTime+stat.STime) * clockTick
		i.usage.SystemCPU = time.Duration(stat.STime) * clockTick
		i.usage.EmbeddingCPU = time.Duration(stat.CUTime+stat.CSTime) * clockTick
	}
	if pages, err := process.Statm(); err == nil {
		i.usage.PrivateBytes = int64(pages.Resident-pages.Shared) * int64(os.Getpagesize())
	}
}

// MeasureUsage returns the use of all the processes that this launcher started for the relay.
func (p *Process) MeasureUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := p.pastUsage
	if p.isRunningLocked() {
		p.current.sampleUsage()
		total.RelayCPU += p.current.usage.RelayCPU
		total.SystemCPU += p.current.usage.SystemCPU
		total.EmbeddingCPU += p.current.usage.EmbeddingCPU
		total.PrivateBytes = p.current.usage.PrivateBytes
	}
	return total
}

// MeasureScheduling returns how long the threads of the present process have run, and how long they have waited for a processor.
func (p *Process) MeasureScheduling() (running, waiting time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRunningLocked() {
		return 0, 0
	}
	threads, _ := procfs.AllThreads(p.current.process.Pid) // there are none without /proc
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			running, waiting = running+time.Duration(stat.RunningNanoseconds), waiting+time.Duration(stat.WaitingNanoseconds)
		}
	}
	return running, waiting
}

// MeasureDisk returns the bytes allocated to the relay's data directory.
func (m *Machine) MeasureDisk() int64 {
	const blockSize = 512
	var total int64
	_ = filepath.Walk(m.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // the relay deletes files during the walk
			total += info.Sys().(*syscall.Stat_t).Blocks * blockSize
		}
		return nil
	})
	return total
}

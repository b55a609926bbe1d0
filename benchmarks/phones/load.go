package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	indexSize          = 10 // a body starts with its message's index
	connectParallelism = 16
	drainTimeout       = 10 * time.Second
)

// server is the system under test.
type server interface {
	start(ctx context.Context, directory string) error
	stop()
	// restart kills the process that has the clients, and starts it again.
	restart() error
	listProcessIDs() []int
	// connect returns a function that sends a body to the client's partner without blocking.
	connect(ctx context.Context, clientIndex int, events clientEvents) (send func(body string), err error)
	// profile returns after the measurement, or at once if the server has no profiler.
	profile(ctx context.Context) error
}

type clientEvents struct {
	handleBody  func(body string)
	handleError func(error)
}

func (e clientEvents) startRequest(call func() error) {
	go func() {
		if err := call(); err != nil {
			e.handleError(err)
		}
	}()
}

func getHandle(clientIndex int) string { return "p" + strconv.Itoa(clientIndex) }

// result has memory above that of the servers without clients. Memory and CPU sum all server processes.
type result struct {
	Server             string  `json:"server"`
	Clients            int     `json:"clients"`
	Messages           int     `json:"messages"`
	P50                float64 `json:"p50_ms"`
	P99                float64 `json:"p99_ms"`
	CPUPerMessage      float64 `json:"cpu_us_per_message,omitzero"`
	CPUPerConnect      float64 `json:"cpu_us_per_connect"`
	IdleMemory         float64 `json:"idle_kib_per_client"`
	LoadedMemory       float64 `json:"loaded_kib_per_client,omitzero"` // the highest of the measurement
	ConnectedInSeconds float64 `json:"connected_in_seconds"`
	// P99BySecond groups the messages by the second of their scheduled send.
	P99BySecond []int `json:"p99_ms_by_second"`
}

type usage struct{ cpuSeconds, anonymousKiB float64 }

func measureUsage(target server) (total usage) {
	for _, id := range target.listProcessIDs() {
		process, _ := procfs.NewProc(id) // a server that has exited fails the run through its clients
		stat, _ := process.Stat()
		status, _ := process.NewStatus()
		total.cpuSeconds += stat.CPUTime()
		total.anonymousKiB += float64(status.RssAnon) / 1024
	}
	return total
}

// load is a schedule of messages and their arrival times.
type load struct {
	start         time.Time
	scheduledAt   []time.Duration
	receivedAt    []atomic.Int64
	receivedCount atomic.Int64
	fail          context.CancelCauseFunc
}

func (l *load) handleBody(body string) {
	index, err := strconv.Atoi(body[:min(len(body), indexSize)])
	if err != nil || index >= len(l.receivedAt) || l.receivedAt[index].Swap(int64(time.Since(l.start))) != 0 {
		l.fail(fmt.Errorf("the body %.20q is unknown or a duplicate", body))
	}
	l.receivedCount.Add(1)
}

func measureLoad(ctx context.Context, target server, settings options) (result, error) {
	l, random := &load{}, rand.New(rand.NewPCG(1, 1))
	ctx, l.fail = context.WithCancelCause(ctx)
	defer l.fail(nil)
	for offset := time.Duration(0); offset < settings.warmup+settings.duration; offset += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(settings.rate)) {
		l.scheduledAt = append(l.scheduledAt, offset)
	}
	l.receivedAt = make([]atomic.Int64, len(l.scheduledAt))

	baseline, connectStart := measureUsage(target), time.Now()
	senders := make([]func(string), settings.clientCount)
	var workers errgroup.Group
	workers.SetLimit(connectParallelism)
	for index := range senders {
		workers.Go(func() (err error) {
			senders[index], err = target.connect(ctx, index, clientEvents{l.handleBody, l.fail})
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return result{}, err
	}
	connected, clientCount := measureUsage(target), float64(settings.clientCount)
	measured := result{
		Server: settings.server, Clients: settings.clientCount, ConnectedInSeconds: time.Since(connectStart).Seconds(),
		CPUPerConnect: (connected.cpuSeconds - baseline.cpuSeconds) * 1e6 / clientCount, IdleMemory: (connected.anonymousKiB - baseline.anonymousKiB) / clientCount,
	}

	// The clients' collections would count as the server's latency, so none runs during the load.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	firstMeasured, _ := slices.BinarySearch(l.scheduledAt, settings.warmup)
	measured.Messages, l.start = len(l.scheduledAt)-firstMeasured, time.Now()
	workers.Go(func() error {
		clock.Sleep(ctx, settings.warmup)
		if settings.restarts {
			return target.restart()
		}
		workers.Go(func() error { return target.profile(ctx) })
		first, last := measureUsage(target), usage{}
		for range settings.duration / time.Second {
			clock.Sleep(ctx, time.Second)
			last = measureUsage(target)
			measured.LoadedMemory = max(measured.LoadedMemory, (last.anonymousKiB-baseline.anonymousKiB)/clientCount)
		}
		measured.CPUPerMessage = (last.cpuSeconds - first.cpuSeconds) * 1e6 / float64(measured.Messages)
		return nil
	})
	padding := strings.Repeat("x", settings.bodySize-indexSize)
	for index, offset := range l.scheduledAt {
		clock.Sleep(ctx, offset-time.Since(l.start))
		senders[random.IntN(len(senders))](fmt.Sprintf("%0*d%s", indexSize, index, padding))
	}
	if err := workers.Wait(); err != nil {
		return result{}, err
	}
	if err := l.waitForMessages(ctx); err != nil {
		return result{}, err
	}
	end := settings.warmup + settings.duration
	measured.P50, measured.P99 = l.summarizeLatency(settings.warmup, end)
	for start := settings.warmup; start < end; start += time.Second {
		_, p99 := l.summarizeLatency(start, start+time.Second)
		measured.P99BySecond = append(measured.P99BySecond, int(p99))
	}
	return measured, nil
}

func (l *load) waitForMessages(ctx context.Context) error {
	for deadline := time.Now().Add(drainTimeout); int(l.receivedCount.Load()) < len(l.receivedAt) && clock.Sleep(ctx, 10*time.Millisecond); {
		if time.Now().After(deadline) {
			return fmt.Errorf("%d of %d messages arrived", l.receivedCount.Load(), len(l.receivedAt))
		}
	}
	return context.Cause(ctx)
}

// summarizeLatency covers the messages scheduled from start to end. Latency counts from the scheduled send, in milliseconds.
func (l *load) summarizeLatency(start, end time.Duration) (p50, p99 float64) {
	var latencies []float64
	for index, offset := range l.scheduledAt {
		if start <= offset && offset < end {
			latencies = append(latencies, (time.Duration(l.receivedAt[index].Load())-offset).Seconds()*1000)
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*99/100]
}

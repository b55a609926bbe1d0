package main

import (
	"context"
	"fmt"
	"strconv"
	"syscall"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

const (
	// warmupDuration lets the followers of a new stream catch up before its leader fails.
	warmupDuration = 3 * time.Second
	publishTimeout = 100 * time.Millisecond
	retryDelay     = 10 * time.Millisecond
)

var faultSignals = map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}

// failoverResult uses the member name of "meshlab bench".
type failoverResult struct {
	FailoverSeconds []float64 `json:"failover_seconds"`
}

// measureFailover stops the leader of a stream, and returns the time until the next acknowledged publish. The publisher
// is connected to a follower, so none of that time is its own reconnection.
func measureFailover(ctx context.Context, servers *cluster, settings options) (measured failoverResult, err error) {
	signal, isKnown := faultSignals[settings.leaderFault]
	if !isKnown {
		return measured, fmt.Errorf("-leader-fault is %q, expected kill or pause", settings.leaderFault)
	}
	stream, err := awaitStream(ctx, 0, settings)
	if err != nil {
		return measured, err
	}
	publisher, err := connectToServer(settings.basePort + (stream.leaderIndex+1)%serverCount)
	if err != nil {
		return measured, err
	}
	body, index := make([]byte, settings.bodySize), 0
	publishNext := func() error {
		for index++; ctx.Err() == nil; time.Sleep(retryDelay) {
			attempt, cancel := context.WithTimeout(ctx, publishTimeout)
			_, err := publisher.Publish(attempt, stream.subject, body, jetstream.WithMsgID(strconv.Itoa(index)))
			if cancel(); err == nil {
				return nil
			}
		}
		return fmt.Errorf("publish message %d: %w", index, ctx.Err())
	}
	for end := time.Now().Add(warmupDuration); time.Now().Before(end); time.Sleep(retryDelay) {
		if err := publishNext(); err != nil {
			return measured, err
		}
	}
	failedAt := time.Now()
	if err := servers.processes[stream.leaderIndex].Process.Signal(signal); err != nil {
		return measured, err
	}
	time.Sleep(retryDelay) // the signal is asynchronous
	err = publishNext()
	return failoverResult{[]float64{time.Since(failedAt).Seconds()}}, err
}

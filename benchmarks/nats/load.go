package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
)

// indexSize is the length of the message index at the start of each body.
const indexSize = 8

// result uses the member names of "meshlab bench".
type result struct {
	Delivered             int     `json:"delivered"`
	P50Millis             float64 `json:"p50_ms"`
	P99Millis             float64 `json:"p99_ms"`
	DeliveredPerSecond    float64 `json:"delivered_per_second"`
	DeliveredPerCPUSecond float64 `json:"delivered_per_cpu_second"`
}

// load is one open-loop run. Message i belongs to stream i % streamCount.
type load struct {
	options
	start     time.Time
	latencies []time.Duration // from the scheduled send, by message index
}

func measureLoad(ctx context.Context, servers *cluster, settings options) (measured result, err error) {
	streams := make([]streamClients, settings.streamCount)
	for index := range streams {
		if streams[index], err = awaitStream(ctx, index, settings); err != nil {
			return measured, err
		}
	}
	cpuAtStart, err := servers.readCPUTime()
	if err != nil {
		return measured, err
	}
	count := int(float64(settings.rate) * settings.duration.Seconds())
	run := load{settings, time.Now().Add(100 * time.Millisecond), make([]time.Duration, count)}
	group, ctx := errgroup.WithContext(ctx)
	for index, stream := range streams {
		group.Go(func() error { return run.publishMessages(ctx, stream, index) })
		group.Go(func() error { return run.consumeMessages(ctx, stream, index) })
	}
	if err := group.Wait(); err != nil {
		return measured, err
	}
	elapsed := time.Since(run.start)
	cpuAtEnd, err := servers.readCPUTime()
	slices.Sort(run.latencies)
	return result{
		Delivered: count,
		P50Millis: run.latencies[count/2].Seconds() * 1000, P99Millis: run.latencies[count*99/100].Seconds() * 1000,
		DeliveredPerSecond: float64(count) / elapsed.Seconds(), DeliveredPerCPUSecond: float64(count) / (cpuAtEnd - cpuAtStart).Seconds(),
	}, err
}

func (l *load) getScheduledTime(index int) time.Time {
	return l.start.Add(time.Duration(index) * time.Second / time.Duration(l.rate))
}

// getPublishTime returns the end of the publishInterval in which the message is scheduled.
func (l *load) getPublishTime(index int) time.Time {
	return l.start.Add(l.getScheduledTime(index).Sub(l.start).Truncate(l.publishInterval) + l.publishInterval)
}

func (l *load) publishMessages(ctx context.Context, stream streamClients, firstIndex int) error {
	random := rand.NewChaCha8([32]byte{byte(firstIndex)})
	for index := firstIndex; index < len(l.latencies) && ctx.Err() == nil; index += l.streamCount {
		time.Sleep(time.Until(l.getPublishTime(index)))
		body := make([]byte, l.bodySize)
		_, _ = random.Read(body) // never fails
		binary.LittleEndian.PutUint64(body, uint64(index))
		if _, err := stream.publisher.PublishAsync(stream.subject, body, jetstream.WithMsgID(strconv.Itoa(index))); err != nil {
			return fmt.Errorf("publish message %d: %w", index, err)
		}
	}
	return ctx.Err()
}

// consumeMessages fails unless every message of the stream arrives once and in order.
func (l *load) consumeMessages(ctx context.Context, stream streamClients, firstIndex int) error {
	messages, err := stream.consumer.Messages(jetstream.PullMaxMessages(10000))
	if err != nil {
		return err
	}
	defer messages.Stop()
	defer context.AfterFunc(ctx, messages.Stop)()
	for index := firstIndex; index < len(l.latencies); index += l.streamCount {
		message, err := messages.Next()
		if err != nil {
			return fmt.Errorf("receive message %d: %w", index, err)
		}
		if actual := binary.LittleEndian.Uint64(message.Data()); actual != uint64(index) {
			return fmt.Errorf("received message %d, expected %d", actual, index)
		}
		l.latencies[index] = time.Since(l.getScheduledTime(index))
		if index/l.streamCount%l.ackInterval == 0 {
			if err := message.Ack(); err != nil {
				return err
			}
		}
	}
	return nil
}

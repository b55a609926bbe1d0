package main

import (
	"context"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const maxInFlight = 100000

// streamClients are connected to the leader of their stream, which saves the servers a hop.
type streamClients struct {
	subject     string
	leaderIndex int
	publisher   jetstream.JetStream
	consumer    jetstream.Consumer
}

func connectToServer(port int) (jetstream.JetStream, error) {
	connection, err := nats.Connect(fmt.Sprintf("nats://127.0.0.1:%d", port))
	if err != nil {
		return nil, err
	}
	return jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(maxInFlight))
}

// awaitStream retries createStream until the servers have elected their leaders.
func awaitStream(ctx context.Context, index int, settings options) (streamClients, error) {
	for {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		clients, err := createStream(attempt, fmt.Sprintf("messages%d", index), settings)
		cancel()
		if err == nil || ctx.Err() != nil {
			return clients, err
		}
		time.Sleep(250 * time.Millisecond)
	}
}

func createStream(ctx context.Context, name string, settings options) (clients streamClients, err error) {
	admin, err := connectToServer(settings.basePort)
	if err != nil {
		return clients, err
	}
	defer admin.Conn().Close()
	stream, err := admin.CreateOrUpdateStream(ctx, jetstream.StreamConfig{Name: name, Replicas: serverCount, Storage: jetstream.FileStorage})
	if err != nil {
		return clients, err
	}
	var leaderIndex int
	if _, err := fmt.Sscanf(stream.CachedInfo().Cluster.Leader, "server%d", &leaderIndex); err != nil {
		return clients, fmt.Errorf("stream %s has no leader: %w", name, err)
	}
	clients.subject, clients.leaderIndex = name, leaderIndex
	if clients.publisher, err = connectToServer(settings.basePort + leaderIndex); err != nil {
		return clients, err
	}
	subscriber, err := connectToServer(settings.basePort + leaderIndex)
	if err != nil {
		return clients, err
	}
	config := jetstream.ConsumerConfig{Durable: "reader", AckPolicy: jetstream.AckAllPolicy, MaxAckPending: maxInFlight}
	if settings.ackInterval == 1 {
		config.AckPolicy = jetstream.AckExplicitPolicy
	}
	clients.consumer, err = subscriber.CreateOrUpdateConsumer(ctx, name, config)
	return clients, err
}

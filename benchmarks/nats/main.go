// Command nats measures NATS JetStream on the work of hypermesh's dense benchmark: three server
// processes, three replicas, a sync for every write, message IDs and acknowledged consumers.
// It is a module of its own, so that the product does not depend on NATS.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"
)

type options struct {
	rate, bodySize, streamCount int
	ackInterval                 int
	serverProcessors, basePort  int
	serverCPUs, leaderFault     string
	duration, publishInterval   time.Duration
}

func main() {
	var settings options
	flag.IntVar(&settings.rate, "rate", 10000, "messages per second, open loop")
	flag.DurationVar(&settings.duration, "duration", 20*time.Second, "length of the run")
	flag.DurationVar(&settings.publishInterval, "publish-interval", 0, "publish in one burst per interval, which trades latency for CPU")
	flag.IntVar(&settings.bodySize, "body-bytes", 400, "size of each message")
	flag.IntVar(&settings.streamCount, "streams", 1, "streams, each with one publisher and one consumer")
	flag.IntVar(&settings.ackInterval, "ack-interval", 1000, "messages per cumulative acknowledgement; 1 acknowledges each one")
	flag.IntVar(&settings.serverProcessors, "server-gomaxprocs", 0, "GOMAXPROCS of each server; 0 keeps Go's default")
	flag.StringVar(&settings.serverCPUs, "server-cpus", "", "confine the servers to this taskset list, such as 0-3")
	flag.StringVar(&settings.leaderFault, "leader-fault", "", "measure a failover instead of a load: kill or pause a stream's leader")
	flag.IntVar(&settings.basePort, "base-port", 4222, "first of six loopback ports")
	serverConfig := flag.String("serve", "", "run one server with this configuration file (internal)")
	flag.Parse()

	var err error
	if *serverConfig != "" {
		err = runServer(*serverConfig)
	} else {
		err = runBenchmark(settings)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "nats:", err)
		os.Exit(1)
	}
}

func runBenchmark(settings options) error {
	if min(settings.rate, settings.streamCount, settings.ackInterval) < 1 || settings.bodySize < indexSize || settings.duration < time.Second {
		return errors.New("-rate, -streams and -ack-interval must be positive, -body-bytes at least 8, and -duration at least 1s")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, settings.duration+time.Minute)
	defer cancel()
	servers, err := startCluster(settings)
	defer servers.stop()
	if err != nil {
		return err
	}
	var measured any
	if settings.leaderFault != "" {
		measured, err = measureFailover(ctx, servers, settings)
	} else {
		measured, err = measureLoad(ctx, servers, settings)
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

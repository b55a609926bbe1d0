// Command phones measures a server whose clients have one TLS connection each: two hypermesh relays,
// or Centrifugo with a Redis that syncs every write. Each client writes to one partner.
//
//	go build -o bin/ ./cmd/hypermesh ./benchmarks/phones
//	PATH=$PWD/bin:$PATH taskset -c 2-5 phones -server hypermesh -server-cpus 0-1
//
// -server centrifugo needs centrifugo and redis-server on PATH.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"time"
)

type options struct {
	server, serverCPUs, profilePath string
	limits                          []string
	clientCount, rate, bodySize     int
	warmup, duration, roundTrip     time.Duration
	isSplit, restarts               bool
}

func (o options) usesHTTP2() bool { return strings.HasSuffix(o.server, "-http2") }

func main() {
	var settings options
	flag.StringVar(&settings.server, "server", "hypermesh", "hypermesh or centrifugo, over WebSocket; with the suffix -http2, over server-sent events and single requests")
	flag.StringVar(&settings.serverCPUs, "server-cpus", "", "confine all server processes to this taskset list")
	flag.IntVar(&settings.clientCount, "clients", 8000, "number of clients")
	flag.IntVar(&settings.rate, "rate", 2000, "messages per second, open loop, with Poisson arrivals")
	flag.IntVar(&settings.bodySize, "body-bytes", 300, "size of each message")
	flag.DurationVar(&settings.warmup, "warmup", 10*time.Second, "load before the measurement")
	flag.DurationVar(&settings.duration, "duration", 20*time.Second, "length of the measurement")
	flag.BoolVar(&settings.isSplit, "split", false, "hypermesh: host partners on different relays; by default the second relay is only a replica")
	flag.DurationVar(&settings.roundTrip, "rtt", 0, "hypermesh: round trip between the relays")
	flag.BoolVar(&settings.restarts, "restart", false, "hypermesh over WebSocket: kill and restart the first relay when the measurement begins; CPU and memory are not reported")
	flag.StringVar(&settings.profilePath, "profile", "", "hypermesh: write the first relay's CPU profile to this file, and its heap profile beside it")
	flag.Func("limit", "hypermesh: override a limit, as SECTION.NAME=JSON", func(limit string) error {
		settings.limits = append(settings.limits, limit)
		return nil
	})
	flag.Parse()
	if err := runBenchmark(settings); err != nil {
		fmt.Fprintln(os.Stderr, "phones:", err)
		os.Exit(1)
	}
}

func runBenchmark(settings options) error {
	if settings.clientCount < 2 || settings.clientCount%2 != 0 || settings.rate < 1 || settings.bodySize < indexSize || settings.duration < time.Second {
		return errors.New("-clients must be even and positive, -rate positive, -body-bytes at least 10, and -duration at least 1s")
	}
	if settings.restarts && settings.server != "hypermesh" {
		return fmt.Errorf("-restart needs -server hypermesh, not %q", settings.server)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	directory, err := os.MkdirTemp("", "phones-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	trust, err := writeCertificate(directory)
	if err != nil {
		return err
	}
	var target server
	switch settings.server {
	case "hypermesh", "hypermesh-http2":
		target = &relayPair{options: settings, trust: trust}
	case "centrifugo", "centrifugo-http2":
		target = &centrifugo{options: settings, trust: trust}
	default:
		return fmt.Errorf("-server is %q, expected hypermesh, hypermesh-http2, centrifugo or centrifugo-http2", settings.server)
	}
	defer target.stop()
	if err := target.start(ctx, directory); err != nil {
		return err
	}
	measured, err := measureLoad(ctx, target, settings)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// relayPair is two relays with default limits, each the other's replica.
type relayPair struct {
	options
	trust   *tls.Config
	cluster *cluster.Cluster
}

func (p *relayPair) getHomeIndex(clientIndex int) int {
	if p.isSplit {
		return clientIndex % 2
	}
	return 0
}

// createCluster makes partners follow each other, in a binary tree of follows.
func (p *relayPair) createCluster(ctx context.Context, directory string) error {
	builder, placement := graph.Builder{TestKeys: true}, &workload.Placement{}
	for index := range p.clientCount {
		builder.AddAccount(graph.Account{Handle: getHandle(index), Stake: 1})
		placement.HostAccount(getHandle(index), p.getHomeIndex(index))
	}
	builder.AddAccount(graph.Account{Handle: "spare", Stake: 1})
	placement.HostAccount("spare", 1)
	for index := range p.clientCount {
		builder.AddFollow(index, index^1)
		builder.AddFollow(index+1, index/2)
	}
	snapshot, buildError := builder.Build()
	executable, pathError := exec.LookPath("hypermesh")
	err := errors.Join(buildError, pathError)
	if err == nil {
		p.cluster, err = cluster.New(ctx, cluster.Options{Directory: directory, Executable: executable, ProductLimits: true, Limits: p.limits}, snapshot, placement)
	}
	return err
}

func (p *relayPair) start(ctx context.Context, directory string) error {
	if err := p.createCluster(ctx, filepath.Join(directory, "cluster")); err != nil {
		return err
	}
	for _, relay := range p.cluster.Processes {
		settings, err := relay.KeysDirectory.ReadSettings()
		if err != nil {
			return err
		}
		settings.API.TLSCertificateFile = filepath.Join(directory, certificateFile)
		settings.API.TLSKeyFile = settings.API.TLSCertificateFile
		relay.CPUs, relay.APIURL = p.serverCPUs, strings.Replace(relay.APIURL, "http:", "https:", 1)
		relay.Client, err = client.New(relay.APIURL, client.Options{TLS: p.trust})
		addDelay := func(conditions *config.Conditions) { conditions.RoundTrip.Duration = p.roundTrip }
		if err := errors.Join(err, relay.KeysDirectory.WriteSettings(settings), relay.UpdateConditions(addDelay)); err != nil {
			return err
		}
	}
	if err := p.cluster.Start(p.cluster.Processes); err != nil {
		return err
	}
	return p.cluster.WaitReady(ctx, p.cluster.Processes)
}

func (p *relayPair) stop() {
	if p.cluster != nil {
		p.cluster.Stop(syscall.SIGKILL)
	}
}

func (p *relayPair) listProcessIDs() []int {
	return []int{p.cluster.Processes[0].PID, p.cluster.Processes[1].PID}
}

func (p *relayPair) connect(ctx context.Context, clientIndex int, events clientEvents) (func(string), error) {
	handle, partner, home := getHandle(clientIndex), getHandle(clientIndex^1), p.cluster.Processes[p.getHomeIndex(clientIndex)]
	if p.usesHTTP2() {
		return connectHTTP2(ctx, newHTTP2Transport(p.trust), home, handle, partner, events)
	}
	connected := &phone{account: home.Client.Account(handle, home.Accounts[handle]), partner: partner, events: events}
	if err := connected.connect(ctx); err != nil {
		return nil, err
	}
	if p.restarts {
		events.startRequest(func() error { return connected.readAndReconnect(ctx) })
	} else {
		events.startRequest(connected.readEvents)
	}
	return connected.sendBody, nil
}

func (p *relayPair) restart() error {
	home := p.cluster.Processes[0]
	home.Signal(syscall.SIGKILL)
	home.WaitExit()
	return home.Start()
}

func (p *relayPair) profile(ctx context.Context) error {
	if p.profilePath == "" {
		return nil
	}
	relay := p.cluster.Processes[0]
	for _, profile := range [][2]string{{fmt.Sprint("profile?seconds=", int(p.duration.Seconds())), ""}, {"heap", ".heap"}} {
		body, err := openResponse(ctx, &http.Transport{TLSClientConfig: p.trust}, relay.APIURL+"/debug/pprof/"+profile[0], relay.AdminToken)
		if err != nil {
			return err
		}
		content, err := io.ReadAll(body)
		if err := errors.Join(err, body.Close(), os.WriteFile(p.profilePath+profile[1], content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

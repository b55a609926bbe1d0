package faulttest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// With these limits an epoch retires 4 s after its successor's adoption, and is dropped after 8 s.
var minimalRetentionLimits = []string{"epoch.retention=8s", "epoch.message_lifetime=4s"}

func (m *mesh) waitForProblem(relays []int, text string) {
	m.t.Helper()
	m.waitForStatus(relays, "reporting that "+text, func(status *client.RelayStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

// publishOrphanedEpoch spreads a manifest from a relay that has lost the snapshot.
func (m *mesh) publishOrphanedEpoch(entry int) {
	m.t.Helper()
	dataDirectory := m.cluster.Processes[entry].DataDirectory
	readManifests := func() []byte {
		content, _ := os.ReadFile(filepath.Join(dataDirectory, "manifests")) // it may not exist yet
		return content
	}
	m.injectFault(workload.Partition, entry)
	m.waitForProblem([]int{entry}, "can reach no peer")
	earlier := readManifests()
	m.publishEpoch(entry, nil)
	m.waitUntil(func() error {
		if bytes.Equal(readManifests(), earlier) {
			return errors.New("the relay has not saved the manifest")
		}
		return nil
	})
	m.injectFault(workload.Kill, entry)
	requireNoError(m.t, os.RemoveAll(filepath.Join(dataDirectory, "cache")))
	m.injectFault(workload.Heal)
	m.restartRelays(entry)
}

func TestOrphanedEpochRetiresNothing(t *testing.T) {
	t.Parallel()
	scenario{limits: minimalRetentionLimits, changeSettings: usePrivateCaches}.runScript(t, func(m *mesh) {
		m.replaceGraph()
		m.publishOrphanedEpoch(5)
		m.waitForProblem(m.listRelaysExcept(), "Most peers lack epoch 2")
		time.Sleep(10 * time.Second) // longer than the retention
		sent := m.getProbe(3).sendMessage(m.getProbe(5))
		if sent.waitForDelivery(); sent.saved.Epoch != 1 {
			t.Errorf("the message was saved in epoch %d, expected 1", sent.saved.Epoch)
		}
	})
}

func TestRelayIsNotReadyOutsideTheNetworksEpoch(t *testing.T) {
	t.Parallel()
	const late, booted = 4, 5
	scenario{}.runScript(t, func(m *mesh) {
		m.updateConditions(late, func(c *config.Conditions) { c.EpochDelay.Duration = getEpochLead() + 9*time.Second })
		m.injectFault(workload.Kill, booted)
		m.replaceGraph()
		m.publishEpoch(0, nil)
		m.waitForStatus([]int{late}, "unready in epoch 1", func(status *client.RelayStatus) bool { return status.Epoch == 1 && !status.Ready })
		m.waitForEpoch(m.listRelaysExcept(booted))

		requireNoError(t, m.cluster.Processes[booted].UpdateConditions(func(c *config.Conditions) { c.ClockOffset.Duration = -time.Since(time.Unix(30, 0)) }))
		m.restartRelays(booted)
		m.waitForEpoch([]int{booted})
		m.updateConditions(booted, func(c *config.Conditions) { c.ClockOffset.Duration = 0 })
		m.getProbe(booted).sendMessage(m.getProbe(late)).waitForDelivery()
	})
}

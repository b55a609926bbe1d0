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

func (m *Mesh) waitForProblem(relays []int, text string) {
	m.T.Helper()
	m.WaitForStatus(relays, "reporting that "+text, func(status *client.RelayStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

// publishOrphanedEpoch spreads a manifest from a relay that has lost the snapshot.
func (m *Mesh) publishOrphanedEpoch(entry int) {
	m.T.Helper()
	dataDirectory := m.Cluster.Processes[entry].DataDirectory
	readManifests := func() []byte {
		content, _ := os.ReadFile(filepath.Join(dataDirectory, "manifests")) // it may not exist yet
		return content
	}
	m.InjectFault(workload.Partition, entry)
	m.waitForProblem([]int{entry}, "can reach no peer")
	earlier := readManifests()
	m.PublishEpoch(entry, nil)
	m.WaitUntil(func() error {
		if bytes.Equal(readManifests(), earlier) {
			return errors.New("the relay has not saved the manifest")
		}
		return nil
	})
	m.InjectFault(workload.Kill, entry)
	RequireNoError(m.T, os.RemoveAll(filepath.Join(dataDirectory, "cache")))
	m.InjectFault(workload.Heal)
	m.RestartRelays(entry)
}

func TestOrphanedEpochRetiresNothing(t *testing.T) {
	t.Parallel()
	Scenario{Limits: minimalRetentionLimits, ChangeSettings: UsePrivateCaches}.RunScript(t, func(m *Mesh) {
		m.ReplaceGraph()
		m.publishOrphanedEpoch(5)
		m.waitForProblem(m.ListRelaysExcept(), "Most peers lack epoch 2")
		time.Sleep(10 * time.Second) // longer than the retention
		sent := m.GetProbe(3).SendMessage(m.GetProbe(5))
		if sent.WaitForDelivery(); sent.Saved.Epoch != 1 {
			t.Errorf("the message was saved in epoch %d, expected 1", sent.Saved.Epoch)
		}
	})
}

func TestRelayThatBootsIn1970ActivatesTheNetworksEpoch(t *testing.T) {
	t.Parallel()
	const recipient, booted = 4, 5
	Scenario{}.RunScript(t, func(m *Mesh) {
		m.InjectFault(workload.Kill, booted)
		m.ReplaceGraph()
		m.PublishEpoch(0, nil)
		m.WaitForEpoch(m.ListRelaysExcept(booted))

		RequireNoError(t, m.Cluster.Processes[booted].UpdateConditions(func(c *config.Conditions) { c.ClockOffset.Duration = -time.Since(time.Unix(30, 0)) }))
		m.RestartRelays(booted)
		m.WaitForEpoch([]int{booted})
		m.updateConditions(booted, func(c *config.Conditions) { c.ClockOffset.Duration = 0 })
		m.GetProbe(booted).SendMessage(m.GetProbe(recipient)).WaitForDelivery()
	})
}

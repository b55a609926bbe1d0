package faulttest

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

var smallDisk = flag.String("small-disk", "", "a `directory` on a file system of 64 to 256 MiB, which a test fills")

const largeBodySize = 16000

func TestLogAtItsLimitRefusesSendsUntilEventsAreAcknowledged(t *testing.T) {
	t.Parallel()
	scenario{limits: []string{"replica.max_log_bytes=2000000"}}.runScript(t, func(m *mesh) {
		sender, recipient := m.getProbe(4), m.getProbe(5)
		for range selectByForm(1, 5) {
			submitted := sender.sendUntilRefused(recipient, largeBodySize, client.CodeOverloaded)
			t.Logf("the log was full after %d messages", len(submitted))
			sender.acknowledgeEvents()
			recipient.acknowledgeEvents()
			sender.sendMessage(recipient).waitForDelivery()
			resubmitAndDeliver(submitted...)
		}
	})
}

// fillDisk appends to filler until its file system is full.
func fillDisk(t *testing.T, filler *os.File) {
	const blockSize, maxSize = 4 << 10, 256 << 20
	for range maxSize / blockSize {
		_, err := filler.Write(make([]byte, blockSize))
		if errors.Is(err, syscall.ENOSPC) {
			return
		}
		requireNoError(t, err)
	}
	t.Fatalf("the file system of %s has over %d bytes free", filler.Name(), maxSize)
}

func TestFullDisk(t *testing.T) {
	if *smallDisk == "" {
		t.Skip("this scenario needs -small-disk")
	}
	t.Parallel()
	const fullRelay = 4
	directory, err := os.MkdirTemp(*smallDisk, "")
	requireNoError(t, err)
	defer os.RemoveAll(directory)
	filler, err := os.OpenFile(filepath.Join(directory, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(t, err)
	defer filler.Close()
	moveData := func(relay int, settings *config.Settings) {
		if relay == fullRelay {
			settings.DataDirectory, settings.CacheDirectory = filepath.Join(directory, "data"), ""
		}
	}
	scenario{changeSettings: moveData}.runScript(t, func(m *mesh) {
		victim, peer := m.getProbe(fullRelay), m.getProbe(5)
		for _, restartsWhileFull := range []bool{false, true} {
			unread := peer.sendMessage(victim)
			peer.waitForEvent(conditionTimeout, client.EventDelivered, unread.saved.ID)
			fillDisk(t, filler)
			submitted := victim.sendUntilRefused(peer, largeBodySize, client.CodeOverloaded)
			t.Logf("sends were refused after %d more messages", len(submitted))
			submitted = append(submitted, peer.sendMessage(victim))
			victim.waitForEvent(conditionTimeout, client.EventMessage, unread.saved.ID)
			m.replaceGraph()
			m.publishEpoch(0, nil)
			if restartsWhileFull {
				m.injectFault(workload.Kill, fullRelay)
				fillDisk(t, filler)
				m.injectFault(workload.Restart, fullRelay)
			}
			extendFault(30 * time.Second)
			m.requireProgress(selectWithin(m.listRelaysExcept(fullRelay)))

			requireNoError(t, filler.Truncate(0))
			m.requireBacklogDelivery(time.Minute)
			resubmitAndDeliver(append(submitted, victim.sendMessage(peer))...)
		}
	})
}

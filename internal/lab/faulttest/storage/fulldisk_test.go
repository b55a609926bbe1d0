package storage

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
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

var smallDisk = flag.String("small-disk", "", "a `directory` on a file system of 64 to 256 MiB, which a test fills")

const largeBodySize = 16000

func TestLogAtItsLimitRefusesSendsUntilEventsAreAcknowledged(t *testing.T) {
	t.Parallel()
	faulttest.Scenario{Limits: []string{"replica.max_log_bytes=2000000"}}.RunScript(t, func(m *faulttest.Mesh) {
		sender, recipient := m.GetProbe(4), m.GetProbe(5)
		for range faulttest.SelectByForm(1, 5) {
			submitted := sender.SendUntilRefused(recipient, largeBodySize, client.CodeOverloaded)
			t.Logf("the log was full after %d messages", len(submitted))
			sender.AcknowledgeEvents()
			recipient.AcknowledgeEvents()
			sender.SendMessage(recipient).WaitForDelivery()
			faulttest.ResubmitAndDeliver(submitted...)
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
		faulttest.RequireNoError(t, err)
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
	faulttest.RequireNoError(t, err)
	defer os.RemoveAll(directory)
	filler, err := os.OpenFile(filepath.Join(directory, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	faulttest.RequireNoError(t, err)
	defer filler.Close()
	moveData := func(relay int, settings *config.Settings) {
		if relay == fullRelay {
			settings.DataDirectory, settings.CacheDirectory = filepath.Join(directory, "data"), ""
		}
	}
	faulttest.Scenario{ChangeSettings: moveData}.RunScript(t, func(m *faulttest.Mesh) {
		victim, peer := m.GetProbe(fullRelay), m.GetProbe(5)
		for _, restartsWhileFull := range []bool{false, true} {
			unread := peer.SendMessage(victim)
			peer.WaitForEvent(faulttest.ConditionTimeout, client.EventDelivered, unread.Saved.ID)
			fillDisk(t, filler)
			submitted := victim.SendUntilRefused(peer, largeBodySize, client.CodeOverloaded)
			t.Logf("sends were refused after %d more messages", len(submitted))
			submitted = append(submitted, peer.SendMessage(victim))
			victim.WaitForEvent(faulttest.ConditionTimeout, client.EventMessage, unread.Saved.ID)
			m.ReplaceGraph()
			m.PublishEpoch(0, nil)
			if restartsWhileFull {
				m.InjectFault(workload.Kill, fullRelay)
				fillDisk(t, filler)
				m.InjectFault(workload.Restart, fullRelay)
			}
			faulttest.ExtendFault(30 * time.Second)
			m.RequireProgress(faulttest.SelectWithin(m.ListRelaysExcept(fullRelay)))

			faulttest.RequireNoError(t, filler.Truncate(0))
			m.RequireBacklogDelivery(time.Minute)
			faulttest.ResubmitAndDeliver(append(submitted, victim.SendMessage(peer))...)
		}
	})
}

package store

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestWritesArePacedOnlyWhileTheDiskHasAQueue(t *testing.T) {
	f := newFixture(t, 1)
	for _, latency := range []time.Duration{time.Millisecond, 60 * time.Millisecond, time.Millisecond} {
		f.disk.Latency = latency
		f.appendAndSync(30, 10)
		if isPaced := f.NextSyncTime() > f.network.Now(); isPaced != (latency > time.Millisecond) {
			t.Fatalf("latency %v: paced is %t", latency, isPaced)
		}
	}
}

func TestOneStallCausesNoPause(t *testing.T) {
	f := newFixture(t, 1)
	f.appendAndSync(8, 100)
	f.disk.Latency = 50 * time.Millisecond
	if f.appendAndSync(1, 100); f.NextSyncTime() != 0 {
		t.Fatalf("NextSyncTime() = %v, expected 0", f.NextSyncTime())
	}
}

func TestLargeBacklogEndsThePause(t *testing.T) {
	f := newFixture(t, 1)
	f.disk.Latency = 50 * time.Millisecond
	if f.appendAndSync(8, 100); f.NextSyncTime() == 0 {
		t.Fatal("NextSyncTime() = 0 after slow writes, expected a pause")
	}
	if f.appendRandom(smallWriteSize); f.NextSyncTime() != 0 {
		t.Fatalf("NextSyncTime() = %v with a large backlog, expected 0", f.NextSyncTime())
	}
}

func TestPauseIsBounded(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{
		15 * time.Millisecond:  40 * time.Millisecond,
		40 * time.Millisecond:  maxPause,
		100 * time.Millisecond: maxSyncPeriod - 100*time.Millisecond,
	} {
		state, now := pacer{latency: latency, lastSample: latency}, clock.Instant(time.Hour)
		state.beginWrite(now, 1)
		now = now.Add(latency)
		if state.completeWrite(now); state.nextWriteAt.Sub(now) != expected {
			t.Errorf("latency %v: pause = %v, expected %v", latency, state.nextWriteAt.Sub(now), expected)
		}
	}
}

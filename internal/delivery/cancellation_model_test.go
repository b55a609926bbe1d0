package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A link is ordered, so only this network lets a cancellation or a retry overtake an attempt.
func TestPromisesHoldUnderRandomFaultsWithPromptCancellationsAndRetries(t *testing.T) {
	for seed := range uint64(*seedCount / 4) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			m := &listModel{model: &model{lastReceived: map[[2]*user]int{}}, listsByID: map[message.ID]*trackedList{}}
			m.world = newWorld(t, seed, 3, 3, func(limits *delivery.Limits) {
				limits.MessageTimeout.Duration, limits.CompactionSlackBytes = modelTimeout, 4<<10
				if seed%3 == 0 {
					setAgedLimits(limits)
				}
			})
			if m.restartRelays(); seed%2 == 0 {
				m.enableShortcuts()
			}
			m.jitter, m.replicaDelay = time.Duration(20+m.random.IntN(160))*time.Millisecond, time.Duration(12+m.random.IntN(30))*time.Millisecond
			m.lossRate, m.duplicationRate = m.random.Float64()*0.05, m.random.Float64()*0.2
			for range 150 {
				for range 3 {
					m.injectFault()
					m.runAndRead(time.Millisecond)
				}
				m.exchangeBurst(m.users[m.random.IntN(len(m.users))])
				m.runAndRead(time.Duration(m.random.ExpFloat64() * float64(3*time.Second)))
			}
			m.healRelays()
			for _, tracked := range m.lists { // so that a false "no" gives a second copy
				if tracked.request.err == nil {
					m.retryList(tracked)
				}
			}
			m.healRelays()
			m.checkLists()
		})
	}
}

// exchangeBurst has from write to all accounts, and cancel and retry those messages, within a few commits.
func (m *listModel) exchangeBurst(from *user) {
	var burst []*trackedList
	for range 12 {
		if from.home.engine == nil {
			return
		}
		if len(burst) == 0 || m.random.IntN(4) == 0 {
			burst = append(burst, m.submitList(from, m.users))
		} else if chosen := burst[m.random.IntN(len(burst))]; !chosen.request.ID.IsZero() {
			from.home.engine.Cancel(m.now, from.session, chosen.request.ID, func(error) {})
			if m.runAndRead(time.Duration(m.random.Int64N(int64(m.replicaDelay)))); m.random.IntN(3) > 0 {
				m.retryList(chosen)
			}
		}
		if m.random.IntN(20) == 0 {
			m.injectFault()
		}
		m.runAndRead(time.Duration(m.random.Int64N(int64(m.replicaDelay))))
	}
}

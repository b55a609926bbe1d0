package peerclock

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestEarlierBootIsFoundOnlyIfItsAnnouncementsAgree(t *testing.T) {
	original, rewound := clock.Boot{ID: 1, StartedAt: -clock.Instant(time.Hour)}, clock.Boot{ID: 1, StartedAt: -clock.Instant(time.Minute)}
	for name, c := range map[string]struct {
		peerCount, informedCount int
		announced                []clock.Boot
		expected                 clock.Boot
	}{
		"the only peer":          {1, 1, []clock.Boot{original}, original},
		"two of three peers":     {3, 2, []clock.Boot{original}, original},
		"one of three peers":     {3, 1, []clock.Boot{original}, clock.Boot{}},
		"no announcement":        {1, 1, nil, clock.Boot{}},
		"rewound uptime":         {2, 2, []clock.Boot{original, rewound}, clock.Boot{}},
		"rewound and repeated":   {2, 2, []clock.Boot{original, rewound, rewound}, rewound},
		"relink of a full table": {sampleCount, 2, []clock.Boot{original}, original},
	} {
		t.Run(name, func(t *testing.T) {
			network, relays, measured := startStar(make([]time.Duration, 1+c.peerCount)...)
			announceBoot := func(boot clock.Boot, peerCount int) {
				relays[0].After(0, func() {
					measured.SetBoot(boot)
					for _, sampled := range measured.samples[:peerCount] {
						measured.HandlePeerUp(network.Now(), sampled.peer)
					}
				})
				network.RunFor(time.Second)
			}
			for _, boot := range c.announced {
				announceBoot(boot, c.informedCount)
			}
			for _, relay := range relays {
				relay.ClockSkew = -time.Hour
			}
			relays[0].After(0, func() { measured.boot, measured.isRefreshDue = clock.Boot{ID: 2}, true })
			network.RunFor(time.Second)
			actual, isConfirmed := measured.FindEarlierBoot(1)
			if !isConfirmed {
				if len(c.announced) > 0 && actual.StartedAt.Sub(original.StartedAt).Abs() > 100*time.Millisecond {
					t.Errorf("the unconfirmed boot is %+v, expected the earliest, %+v", actual, original)
				}
				actual = clock.Boot{}
			}
			if actual.ID != c.expected.ID || actual.StartedAt.Sub(c.expected.StartedAt).Abs() > 100*time.Millisecond {
				t.Errorf("FindEarlierBoot(1) is %+v, expected %+v", actual, c.expected)
			}
		})
	}
}

func TestAnnouncementsAreBounded(t *testing.T) {
	var measured Clock
	for id := range uint32(2 * maxAnnouncements) {
		measured.storeAnnouncement(announcement{boot: clock.Boot{ID: id}})
	}
	if count := len(measured.announcements); count != maxAnnouncementsPerRelay {
		t.Errorf("one relay has %d announcements, expected %d", count, maxAnnouncementsPerRelay)
	}
	for index := range 2 * maxAnnouncements {
		measured.storeAnnouncement(announcement{relay: identity.RelayID{1, byte(index), byte(index >> 8)}})
	}
	if count := len(measured.announcements); count != maxAnnouncements {
		t.Errorf("all relays have %d announcements, expected %d", count, maxAnnouncements)
	}
}

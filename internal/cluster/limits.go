package cluster

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/relay"
)

// sizeClass holds the scaled limits for clusters with at least minRelayCount hosting relays.
type sizeClass struct {
	minRelayCount              int
	accountsPerAdvertisedEntry int   // ring peers alone give 2,000,000 accounts a ratio near 61
	ringOffsets                []int // nil selects the default
}

// sizeClasses put strangers 2.5 to 3 hops apart, as at full size. Fewer than 30 relays are too few
// for that. journal/scaled-limits.md has the measurements.
var sizeClasses = []sizeClass{
	{1800, 61, nil}, {800, 30, []int{1, 2, 4, 16, 64}}, {200, 61, nil},
	{128, 30, []int{1, 2, 4, 16, 64}}, {88, 61, []int{1, 2, 4, 16, 64}},
	{56, 30, []int{1, 4, 16}}, {44, 61, []int{1, 4, 16}}, {30, 61, []int{1, 4}}, {0, 61, nil},
}

// scaleOverlayLimits returns limits for a small network, in which the defaults would make every
// route direct.
func scaleOverlayLimits(placement *workload.Placement) overlay.Limits {
	hostedCount, relayCount := 0, 0
	for _, accounts := range placement.GroupByRelay() {
		hostedCount, relayCount = hostedCount+len(accounts), relayCount+min(len(accounts), 1)
	}
	class := sizeClasses[slices.IndexFunc(sizeClasses, func(class sizeClass) bool { return relayCount >= class.minRelayCount })]
	limits := overlay.DefaultLimits()
	advertised := min(hostedCount/class.accountsPerAdvertisedEntry, limits.AdvertisedEntries)
	limits.FollowEntries, limits.AdvertisedEntries = min(advertised/4, limits.FollowEntries), advertised
	if class.ringOffsets != nil {
		limits.RingOffsets, limits.MinRingEntries = class.ringOffsets, 0
	}
	return limits
}

// BuildLimits returns the limits member of each relay's settings.
func (o *Options) BuildLimits(placement *workload.Placement) (json.RawMessage, error) {
	sections := map[string]map[string]any{"replica": {"allow_same_machine": true}}
	if !o.ProductLimits {
		scaled := scaleOverlayLimits(placement)
		sections["overlay"] = map[string]any{
			"ring_offsets": scaled.RingOffsets, "min_ring_entries": scaled.MinRingEntries,
			"follow_entries": scaled.FollowEntries, "advertised_entries": scaled.AdvertisedEntries,
		}
	}
	for _, setting := range o.Limits {
		path, value, hasValue := strings.Cut(setting, "=")
		section, name, hasName := strings.Cut(path, ".")
		if !hasValue || !hasName {
			return nil, fmt.Errorf("limit %q is not SECTION.NAME=VALUE", setting)
		}
		if sections[section] == nil {
			sections[section] = map[string]any{}
		}
		sections[section][name] = value
		if json.Valid([]byte(value)) {
			sections[section][name] = json.RawMessage(value)
		}
	}
	encoded, err := json.Marshal(sections)
	if err == nil {
		_, err = relay.ParseLimits(encoded)
	}
	return encoded, err
}

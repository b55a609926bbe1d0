package cluster

import (
	"encoding/json"
	"fmt"
	"strings"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/relay"
)

// accountsPerAdvertisedEntry is the ratio that the default limits give 2,000,000 accounts.
const accountsPerAdvertisedEntry = 61

// ScaleOverlayLimits returns limits under which a relay knows about the same share of the hosted
// accounts as in a full-size network. The defaults would make every route in a small one direct.
func ScaleOverlayLimits(placement *workload.Placement) overlay.Limits {
	hostedCount := 0
	for _, home := range placement.Homes {
		if home != workload.NoRelay {
			hostedCount++
		}
	}
	limits := overlay.DefaultLimits()
	advertised := min(hostedCount/accountsPerAdvertisedEntry, limits.AdvertisedEntries)
	limits.FollowEntries = limits.FollowEntries * advertised / limits.AdvertisedEntries
	limits.AdvertisedEntries = advertised
	return limits
}

// BuildLimits returns the limits member of each relay's settings.
func (o *Options) BuildLimits(placement *workload.Placement) (json.RawMessage, error) {
	sections := map[string]map[string]any{}
	if !o.ProductLimits {
		scaled := ScaleOverlayLimits(placement)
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
		if sections[section][name] = value; json.Valid([]byte(value)) {
			sections[section][name] = json.RawMessage(value)
		}
	}
	encoded, err := json.Marshal(sections)
	if err == nil {
		_, err = relay.ParseLimits(encoded)
	}
	return encoded, err
}

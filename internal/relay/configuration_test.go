package relay

import (
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica"
)

func TestParseLimitsKeepsUnnamedDefaults(t *testing.T) {
	limits, err := ParseLimits([]byte(`{"replica": {"max_held_bytes": 4000000000}}`))
	expected := replica.DefaultLimits()
	expected.MaxHeldBytes = 4000000000
	if err != nil || limits.Replica != expected {
		t.Errorf("limits = %+v, %v, expected %+v", limits.Replica, err, expected)
	}
}

func TestParseLimitsNamesTheInvalidMember(t *testing.T) {
	for member, overrides := range map[string]string{
		"max_helt_bytes":           `{"replica": {"max_helt_bytes": 1}}`,
		"transit_bytes_per_second": `{"forward": {"transit_bytes_per_second": 0}}`,
		"batch_interval":           `{"process": {"batch_interval": "1s"}}`,
	} {
		if _, err := ParseLimits([]byte(overrides)); err == nil || !strings.Contains(err.Error(), member) {
			t.Errorf("%s: error = %v, expected one that names %s", overrides, err, member)
		}
	}
}

func TestParseLimitsAcceptsARemovedLimit(t *testing.T) {
	if _, err := ParseLimits([]byte(`{"replica": {"reboot_quorum": true}}`)); err != nil {
		t.Error(err)
	}
}

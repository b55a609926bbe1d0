package relay

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
)

func TestNamesFollowDNSAndKeepTheirAddressesThroughAnOutage(t *testing.T) {
	var records map[string]string
	names := nameTable{
		advertise: "self.test:17400", bootstrap: []string{"seed.test:7400", "self.test:17400"},
		lookUp: func(_ context.Context, _, host string) ([]netip.Addr, error) {
			if records[host] == "" {
				return nil, errors.New("no such host")
			}
			return []netip.Addr{netip.MustParseAddr(records[host])}, nil
		},
	}
	const seedProblem, selfProblem = "DNS: the bootstrap name seed.test:7400 does not resolve: no such host.",
		"DNS: the advertise name self.test:17400 does not resolve: no such host."
	for _, step := range []struct {
		records  map[string]string
		expected string
	}{
		{nil, "true invalid AddrPort [] [" + seedProblem + " " + selfProblem + "]"},
		{map[string]string{"seed.test": "192.0.2.1", "self.test": "192.0.2.2"}, "true 192.0.2.2:17400 [192.0.2.1:7400] []"},
		{map[string]string{"self.test": "192.0.2.2"}, "false 192.0.2.2:17400 [192.0.2.1:7400] [" + seedProblem + "]"},
		{map[string]string{"seed.test": "192.0.2.1", "self.test": "192.0.2.3"}, "true 192.0.2.3:17400 [192.0.2.1:7400] []"},
	} {
		records = step.records
		hasChanged := names.resolveNames(t.Context())
		actual := fmt.Sprint(hasChanged, names.getAdvertised(), names.listBootstrap(netip.AddrPort{}), names.listProblems())
		if actual != step.expected {
			t.Errorf("with the records %v: %s, expected %s", records, actual, step.expected)
		}
	}
}

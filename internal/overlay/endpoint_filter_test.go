package overlay

import (
	"net/netip"
	"strings"
	"testing"
)

func TestEndpointsMustBeAsWidelyReachableAsTheNetwork(t *testing.T) {
	parseEndpoints := func(addresses string) (endpoints []netip.AddrPort) {
		for address := range strings.FieldsSeq(addresses) {
			endpoints = append(endpoints, netip.AddrPortFrom(netip.MustParseAddr(address), 7400))
		}
		return endpoints
	}
	const (
		public   = " 192.0.2.9 2001:db8::9 64:ff9b::192.0.2.9 "
		private  = " 10.1.2.3 100.64.0.1 100.127.255.254 ::ffff:192.168.0.1 fd00::1 64:ff9b::10.1.2.3 "
		loopback = " 127.0.0.1 ::1 "
		never    = " 0.0.0.0 :: 224.0.0.1 fe80::1 255.255.255.255 "
	)
	for name, scenario := range map[string]struct{ own, bootstrap, allowed, forbidden string }{
		"public network":                 {"", "192.0.2.1", public, private + loopback + never},
		"one name resolves to loopback":  {"", "127.0.1.1 192.0.2.1", public, private + loopback},
		"one name resolves to a VPN":     {"", "192.0.2.1 100.64.0.7", public, private + loopback},
		"only name resolves to loopback": {"192.0.2.2", "127.0.1.1", public, private + loopback},
		"nothing known":                  {"", "", public, private + loopback},
		"private network":                {"10.0.0.2", "100.64.0.7", public + private, loopback + never},
		"one machine":                    {"127.0.0.1", "127.0.0.1", public + private + loopback, never},
	} {
		own, bootstrap := append(parseEndpoints(scenario.own), netip.AddrPort{})[0], parseEndpoints(scenario.bootstrap)
		for expected, addresses := range map[bool]string{true: scenario.allowed, false: scenario.forbidden} {
			for _, endpoint := range parseEndpoints(addresses) {
				if isAllowed := isEndpointAllowed(endpoint, own, bootstrap); isAllowed != expected {
					t.Errorf("%s: %v is allowed: %t, expected %t", name, endpoint, isAllowed, expected)
				}
			}
		}
	}
}

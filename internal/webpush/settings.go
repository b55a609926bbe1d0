package webpush

import (
	"crypto/ecdh"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Settings is the operator's configuration. The zero value is valid.
type Settings struct {
	// Contact is a mailto: or https: URL at which push services can reach the operator. The default is a placeholder.
	Contact string `json:"contact,omitzero"`
	// AllowPrivateAddresses lets any account make the relay post to its own machine and local
	// network, also without TLS.
	AllowPrivateAddresses bool `json:"allow_private_addresses,omitzero"`
}

// Validate checks the form of the settings.
func (s Settings) Validate() error {
	if s.Contact != "" && !strings.HasPrefix(s.Contact, "mailto:") && !strings.HasPrefix(s.Contact, "https://") {
		return fmt.Errorf("push contact is %q, expected a mailto: or https:// URL", s.Contact)
	}
	return nil
}

var errAddressNotAllowed = errors.New("the push endpoint's address is not public, and api.push.allow_private_addresses does not cover it")

var (
	// nat64Prefix carries an IPv4 address in its last four bytes (RFC 6052).
	nat64Prefix = netip.MustParsePrefix("64:ff9b::/96")
	// localPrefixes are not routed on the Internet, or translate to addresses that may not be.
	localPrefixes = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("240.0.0.0/4"),
		netip.MustParsePrefix("::/96"), netip.MustParsePrefix("64:ff9b:1::/48"), netip.MustParsePrefix("2002::/16"), netip.MustParsePrefix("fec0::/10"),
	}
)

// checkAddress never allows a link-local or multicast address.
func (s Settings) checkAddress(address netip.Addr) error {
	address = address.Unmap().WithZone("")
	if nat64Prefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	scope := link.GetScope(netip.AddrPortFrom(address, 1))
	isPublic := scope == link.ScopePublic && !slices.ContainsFunc(localPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
	if isPublic || s.AllowPrivateAddresses && scope != link.ScopeNone {
		return nil
	}
	return errAddressNotAllowed
}

// checkEndpoint checks what the URL itself shows. The addresses of a DNS name are checked at each dial.
func (s Settings) checkEndpoint(endpoint string) (*url.URL, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Hostname() == "" || parsed.User != nil || parsed.Scheme != "https" && (parsed.Scheme != "http" || !s.AllowPrivateAddresses) {
		return nil, errors.New("endpoint must be an https URL without a user name")
	}
	if address, err := netip.ParseAddr(parsed.Hostname()); err == nil {
		return parsed, s.checkAddress(address)
	}
	return parsed, nil
}

// ParseSubscription takes the keys in base64url, as PushSubscription.toJSON of a browser gives them.
func (s Settings) ParseSubscription(endpoint, publicKey, authSecret string) (subscription message.PushSubscription, err error) {
	if _, err := s.checkEndpoint(endpoint); err != nil {
		return subscription, err
	}
	subscription.Endpoint = endpoint
	isDecoded := decodeKey(subscription.PublicKey[:], publicKey) && decodeKey(subscription.AuthSecret[:], authSecret)
	if _, err := ecdh.P256().NewPublicKey(subscription.PublicKey[:]); err != nil || !isDecoded {
		return subscription, errors.New("keys.p256dh must be an uncompressed P-256 point and keys.auth 16 bytes, both in base64url")
	}
	return subscription, nil
}

func decodeKey(destination []byte, text string) bool {
	decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(text, "="))
	copy(destination, decoded)
	return err == nil && len(decoded) == len(destination)
}

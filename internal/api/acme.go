package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/net/idna"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	acmeCacheDirectory = "acme"
	// The delay after a failed order doubles between these bounds, which allows five failures in the first hour.
	minACMERetryDelay, maxACMERetryDelay = 2 * time.Minute, time.Hour
)

// ACMESettings make the relay obtain and renew its own certificates (RFC 8555), with the challenge tls-alpn-01.
type ACMESettings struct {
	// Domains are the relay's DNS names. A client that requests none of them gets the certificate of the first.
	Domains []string `json:"domains,omitzero"`
	// DirectoryURL selects the certificate authority. It has no default, so a relay contacts only one that its operator has named.
	DirectoryURL string `json:"directory_url,omitzero"`
	// AcceptTerms is the operator's agreement to that authority's terms of service.
	AcceptTerms bool `json:"accept_terms,omitzero"`
	// Email is the optional contact of the ACME account.
	Email string `json:"email,omitzero"`

	cacheDirectory string // set by Settings.ResolvePaths
}

func (s ACMESettings) isEnabled() bool { return len(s.Domains) > 0 }

func (s ACMESettings) validate() error {
	if !s.isEnabled() {
		if s.DirectoryURL != "" || s.AcceptTerms || s.Email != "" {
			return errors.New("acme.domains is empty, expected at least one DNS name")
		}
		return nil
	}
	for _, domain := range s.Domains {
		_, addressError := netip.ParseAddr(domain)
		if ascii, err := idna.Registration.ToASCII(domain); err != nil || ascii != domain || addressError == nil || !strings.Contains(domain, ".") || strings.HasSuffix(domain, ".") {
			return fmt.Errorf("acme.domains contains %q, expected a DNS name in lowercase ASCII, such as relay.example", domain)
		}
	}
	if directory, err := url.Parse(s.DirectoryURL); err != nil || directory.Host == "" || directory.Scheme != "https" {
		return fmt.Errorf("acme.directory_url is %q, expected the https URL of a certificate authority's ACME directory", s.DirectoryURL)
	}
	if !s.AcceptTerms {
		return errors.New("acme.accept_terms must be true, which accepts the certificate authority's terms of service")
	}
	return nil
}

// acmeCertificates is the certificateSource of autocert. It orders the first certificates at the start, not in a
// handshake as autocert would. So no client waits for the authority, or makes the relay exceed its rate limits.
type acmeCertificates struct {
	manager *autocert.Manager
	domains []acmeDomain
}

type acmeDomain struct {
	name string
	// failure is nil once the manager has a certificate. From then on it answers from memory, and renews in the background.
	failure atomic.Pointer[error]
}

func startACMECertificates(ctx context.Context, settings ACMESettings, logger *slog.Logger) *acmeCertificates {
	c := &acmeCertificates{domains: make([]acmeDomain, len(settings.Domains)), manager: &autocert.Manager{
		Prompt: autocert.AcceptTOS, HostPolicy: autocert.HostWhitelist(settings.Domains...), Email: settings.Email,
		Cache: autocert.DirCache(settings.cacheDirectory), Client: &acme.Client{DirectoryURL: settings.DirectoryURL},
	}}
	for index, name := range settings.Domains {
		domain := &c.domains[index]
		domain.name = name
		domain.failure.Store(new(fmt.Errorf("the certificate for %s is being obtained", name)))
		go c.obtainCertificate(ctx, domain, logger)
	}
	return c
}

func (c *acmeCertificates) obtainCertificate(ctx context.Context, domain *acmeDomain, logger *slog.Logger) {
	for delay := minACMERetryDelay; ; delay = min(2*delay, maxACMERetryDelay) {
		_, err := c.requestCertificate(domain)
		if err == nil {
			domain.failure.Store(nil)
			return
		}
		logger.Warn("cannot obtain a certificate through ACME", "domain", domain.name, "retry_delay", delay, "error", err)
		domain.failure.Store(new(fmt.Errorf("cannot obtain a certificate for %s, whose port 443 must lead to api_listen: %w", domain.name, err)))
		if !clock.Sleep(ctx, delay) {
			return
		}
	}
}

// requestCertificate always asks for ECDSA. A client's own hello could make the manager order a second certificate, with RSA.
func (c *acmeCertificates) requestCertificate(domain *acmeDomain) (*tls.Certificate, error) {
	return c.manager.GetCertificate(&tls.ClientHelloInfo{ServerName: domain.name, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
}

func (c *acmeCertificates) getObtainedCertificate(domain *acmeDomain) (*tls.Certificate, error) {
	if failure := domain.failure.Load(); failure != nil {
		return nil, *failure
	}
	return c.requestCertificate(domain)
}

func (c *acmeCertificates) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	domain := &c.domains[0]
	for index := range c.domains {
		if strings.EqualFold(c.domains[index].name, hello.ServerName) {
			domain = &c.domains[index]
		}
	}
	if slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) { // the authority validates a challenge
		return c.manager.GetCertificate(&tls.ClientHelloInfo{ServerName: domain.name, SupportedProtos: hello.SupportedProtos})
	}
	return c.getObtainedCertificate(domain)
}

func (c *acmeCertificates) inspectCertificates() (served []*x509.Certificate, failures []error) {
	for index := range c.domains {
		if certificate, err := c.getObtainedCertificate(&c.domains[index]); err != nil {
			failures = append(failures, err)
		} else {
			served = append(served, certificate.Leaf)
		}
	}
	return served, failures
}

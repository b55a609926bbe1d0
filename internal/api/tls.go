package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"time"

	"golang.org/x/crypto/acme"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// maxExpiryWarningTime and a sixth of the lifetime bound how early an expiry is reported. ACME clients renew with a third left.
const maxExpiryWarningTime = 14 * 24 * time.Hour

// certificateSource provides the certificates that clients verify.
type certificateSource interface {
	// getCertificate does not wait for the network.
	getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error)
	// inspectCertificates returns the certificates in use, and the reasons why others are not.
	inspectCertificates() (served []*x509.Certificate, failures []error)
}

// HasTLS reports whether the API serves HTTPS instead of HTTP.
func (s Settings) HasTLS() bool { return s.TLSCertificateFile != "" || s.ACME.isEnabled() }

// startTLS returns the server's configuration, and maintains its certificates until ctx ends. A missing
// certificate is no error: peers and the operator are served meanwhile, and the status reports it.
func (h *Handler) startTLS(ctx context.Context) (*tls.Config, error) {
	operator, err := deriveOperatorIdentity(h.config.AdminToken)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if operator.isRequested(hello) { // the operator's commands bypass the queue, since they are needed most in an overload
				return nil, nil //nolint:nilnil // crypto/tls then keeps this configuration
			}
			return nil, h.handshakes.admitHandshake(hello)
		},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if operator.isRequested(hello) {
				return &operator.certificate, nil
			}
			if err := h.handshakes.admitHandshake(hello); err != nil { // a HelloRetryRequest has released the first slot
				return nil, err
			}
			return h.certificates.getCertificate(hello)
		},
	}
	if h.config.ACME.isEnabled() {
		config.NextProtos = []string{acme.ALPNProto}
		h.certificates = startACMECertificates(ctx, h.config.ACME, h.config.Logger)
	} else {
		h.certificates = startCertificateLoader(ctx, h.config)
	}
	return config, nil
}

// addCertificateStatus adds the earliest expiry and the problems of source to status.
func addCertificateStatus(status *client.RelayStatus, source certificateSource) {
	served, failures := source.inspectCertificates()
	for _, failure := range failures {
		AddProblems(status, problem.New(problem.CertificateUnusable, "TLS: %v.", failure))
	}
	for _, certificate := range served {
		if status.CertificateExpiresAt.IsZero() || certificate.NotAfter.Before(status.CertificateExpiresAt) {
			status.CertificateExpiresAt = certificate.NotAfter
		}
		expiry, warningTime := certificate.NotAfter.UTC().Format(time.RFC3339), certificate.NotAfter.Sub(certificate.NotBefore)/6
		switch remaining := time.Until(certificate.NotAfter); {
		case remaining < 0:
			AddProblems(status, problem.New(problem.CertificateExpired, "TLS: the certificate expired at %s, so clients cannot connect. Renew it.", expiry))
		case remaining < min(warningTime, maxExpiryWarningTime):
			AddProblems(status, problem.New(problem.CertificateExpiring, "TLS: the certificate expires at %s, and has not been renewed.", expiry))
		}
	}
}

package api

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// encodeCertificate returns a new certificate with its key in PEM, and the certificate in DER.
func encodeCertificate(t *testing.T, notBefore, notAfter time.Time) (file, certificate []byte) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotBefore: notBefore, NotAfter: notAfter}
	certificate, certificateError := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyError := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(certificateError, keyError); err != nil {
		t.Fatal(err)
	}
	return append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...), certificate
}

func TestOnlyUsableFilesReplaceTheCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		var log bytes.Buffer
		path, start := filepath.Join(t.TempDir(), "tls.pem"), time.Now()
		loader := &certificateLoader{config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil)), Settings: Settings{TLSCertificateFile: path, TLSKeyFile: path}}}
		firstFile, first := encodeCertificate(t, start, start.Add(90*day))
		renewedFile, renewed := encodeCertificate(t, start, start.Add(100*day))
		expiredFile, expired := encodeCertificate(t, start.Add(-2*day), start.Add(-day))
		futureFile, future := encodeCertificate(t, start.Add(200*day), start.Add(290*day))
		intermediate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: first})
		for _, step := range []struct {
			description      string
			file             []byte // nil leaves it as it is
			delay            time.Duration
			expected         []byte
			expectedProblems string
		}{
			{"missing", nil, 0, nil, "certificate_unusable"},
			{"first", firstFile, time.Minute, first, ""},
			{"half-written", renewedFile[:len(renewedFile)-40], time.Minute, first, "certificate_unusable"},
			{"with half of an intermediate", slices.Concat(renewedFile, intermediate[:100]), time.Minute, first, "certificate_unusable"},
			{"expired", expiredFile, time.Minute, first, "certificate_unusable"},
			{"with an expired intermediate", slices.Concat(renewedFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: expired})), time.Minute, first, "certificate_unusable"},
			{"not valid yet", futureFile, time.Minute, first, "certificate_unusable"},
			{"renewed", renewedFile, time.Minute, renewed, ""},
			{"about to expire", nil, 90 * day, renewed, "certificate_expiring"},
			{"not renewed", nil, 20 * day, renewed, "certificate_unusable certificate_expired"},
			{"renewed late", futureFile, 90 * day, future, ""},
		} {
			if step.file != nil {
				if err := os.WriteFile(path, step.file, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(step.delay)
			var served []byte
			if certificate, err := loader.getCertificate(nil); err == nil {
				served = certificate.Certificate[0]
			}
			var status client.RelayStatus
			var codes []string
			addCertificateStatus(&status, loader)
			for _, listed := range status.ProblemDetails {
				codes = append(codes, listed.Code)
			}
			if !bytes.Equal(served, step.expected) || strings.Join(codes, " ") != step.expectedProblems {
				t.Errorf("%s: is_expected_certificate=%t with problems %q, expected %q", step.description, bytes.Equal(served, step.expected), status.Problems, step.expectedProblems)
			}
			time.Sleep(time.Minute)
			_, _ = loader.getCertificate(nil) // must not log the same failure again
		}
		if lineCount := strings.Count(log.String(), "\n"); lineCount != 7 {
			t.Errorf("the log has %d lines, expected one for each of 7 failures:\n%s", lineCount, log.String())
		}
	})
}

func TestACMESettingsAreValidated(t *testing.T) {
	const directoryURL = "https://ca.invalid/directory"
	domains := []string{"relay.example"}
	for expected, settings := range map[string]Settings{
		"":                 {ACME: ACMESettings{Domains: domains, DirectoryURL: directoryURL, AcceptTerms: true}},
		"directory_url":    {ACME: ACMESettings{Domains: domains, AcceptTerms: true}},
		"accept_terms":     {ACME: ACMESettings{Domains: domains, DirectoryURL: directoryURL}},
		"domains is empty": {ACME: ACMESettings{DirectoryURL: directoryURL}},
		"*.example":        {ACME: ACMESettings{Domains: []string{"*.example"}, DirectoryURL: directoryURL, AcceptTerms: true}},
		"192.0.2.1":        {ACME: ACMESettings{Domains: []string{"192.0.2.1"}, DirectoryURL: directoryURL, AcceptTerms: true}},
		"both set":         {ACME: ACMESettings{Domains: domains, DirectoryURL: directoryURL, AcceptTerms: true}, TLSCertificateFile: "a", TLSKeyFile: "a"},
	} {
		if err := settings.Validate(); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

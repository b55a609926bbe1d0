package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	certificateReloadInterval = time.Minute
	// certificateRetryInterval applies after a failure, whose remedy, such as chmod, may change no fileVersion.
	certificateRetryInterval = time.Second
)

// certificateLoader is the certificateSource of the two TLS files. It rereads them as soon as one has changed, so
// a renewal needs no restart or signal. It never replaces a certificate by files that clients would reject.
type certificateLoader struct {
	config      Config
	mutex       sync.Mutex
	certificate *tls.Certificate // nil until the files have been readable once
	failure     error            // of the last attempt
	loadedAt    time.Time
	versions    [2]fileVersion // of both files, before the last attempt
}

type fileVersion struct{ size, modifiedAt int64 }

func readFileVersion(path string) fileVersion {
	info, err := os.Stat(path)
	if err != nil {
		return fileVersion{}
	}
	return fileVersion{info.Size(), info.ModTime().UnixNano()}
}

// startCertificateLoader also reloads periodically, so that a failure is logged without any client.
func startCertificateLoader(ctx context.Context, config Config) *certificateLoader {
	loader := &certificateLoader{config: config}
	go func() {
		for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, certificateReloadInterval) {
			_, _ = loader.refreshCertificate() // it logs each new failure
		}
	}()
	return loader
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificate, err := l.refreshCertificate()
	if certificate == nil {
		return nil, err
	}
	return certificate, nil
}

func (l *certificateLoader) inspectCertificates() (served []*x509.Certificate, failures []error) {
	certificate, err := l.refreshCertificate()
	if certificate != nil {
		served = append(served, certificate.Leaf)
	}
	if err != nil {
		failures = append(failures, err)
	}
	return served, failures
}

// refreshCertificate returns the certificate to serve, if there is one, and what is wrong with the files.
func (l *certificateLoader) refreshCertificate() (*tls.Certificate, error) {
	versions := [2]fileVersion{readFileVersion(l.config.TLSCertificateFile), readFileVersion(l.config.TLSKeyFile)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	interval := certificateReloadInterval
	if l.failure != nil {
		interval = certificateRetryInterval
	}
	if versions != l.versions || time.Since(l.loadedAt) >= interval {
		failure := l.loadFilesLocked()
		if failure != nil && (l.failure == nil || failure.Error() != l.failure.Error()) {
			l.config.Logger.Warn("the TLS certificate is not usable", "error", failure)
		}
		l.failure, l.loadedAt, l.versions = failure, time.Now(), versions
	}
	return l.certificate, l.failure
}

func (l *certificateLoader) loadFilesLocked() error {
	loaded, err := readKeyPair(l.config.TLSCertificateFile, l.config.TLSKeyFile)
	if err == nil {
		err = checkValidityPeriods(&loaded)
		if err == nil || l.certificate == nil || checkValidityPeriods(l.certificate) != nil {
			l.certificate = &loaded
			return err
		}
	}
	if l.certificate == nil {
		return fmt.Errorf("no client can connect until tls_certificate_file and tls_key_file are usable: %w", err)
	}
	return fmt.Errorf("the previous certificate stays in use until tls_certificate_file and tls_key_file are usable: %w", err)
}

// checkValidityPeriods checks the whole chain, as a client does.
func checkValidityPeriods(chain *tls.Certificate) error {
	for index, encoded := range chain.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("certificate %d in tls_certificate_file: %w", index+1, err)
		}
		if now := time.Now(); now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
			return fmt.Errorf("certificate %d in tls_certificate_file is valid only from %s to %s",
				index+1, certificate.NotBefore.UTC().Format(time.RFC3339), certificate.NotAfter.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// readKeyPair sets the result's Leaf.
func readKeyPair(certificatePath, keyPath string) (pair tls.Certificate, err error) {
	certificate, err := smallfile.Read(certificatePath)
	if err != nil {
		return pair, err
	}
	key, err := smallfile.Read(keyPath)
	if err != nil {
		return pair, err
	}
	if pair, err = tls.X509KeyPair(certificate, key); err != nil {
		return pair, err
	}
	// X509KeyPair skips an incomplete block, which would leave the leaf without its intermediate.
	if bytes.Count(certificate, []byte("-----BEGIN CERTIFICATE")) > len(pair.Certificate) {
		return pair, errors.New("tls_certificate_file has an incomplete certificate")
	}
	pair.Leaf, err = x509.ParseCertificate(pair.Certificate[0])
	return pair, err
}

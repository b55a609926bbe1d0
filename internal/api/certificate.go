package api

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const certificateReloadInterval = time.Minute

// certificateLoader rereads the TLS files, so that a renewed certificate needs no restart. It does so at once
// if one has changed, because commands with --dir trust only the current file.
type certificateLoader struct {
	config      Config
	mutex       sync.Mutex
	certificate *tls.Certificate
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

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	versions := [2]fileVersion{readFileVersion(l.config.TLSCertificateFile), readFileVersion(l.config.TLSKeyFile)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if versions == l.versions && time.Since(l.loadedAt) < certificateReloadInterval {
		return l.certificate, nil
	}
	loaded, err := readKeyPair(l.config.TLSCertificateFile, l.config.TLSKeyFile)
	switch {
	case err == nil:
		l.certificate = &loaded
	case l.certificate == nil:
		return nil, fmt.Errorf("load tls_certificate_file and tls_key_file: %w", err)
	default:
		l.config.Logger.Warn("TLS certificate reload failed; the previous certificate stays in use", "error", err)
	}
	l.loadedAt, l.versions = time.Now(), versions
	return l.certificate, nil
}

func readKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := smallfile.Read(certificatePath)
	key, keyErr := smallfile.Read(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

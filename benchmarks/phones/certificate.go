package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

// certificateFile holds the servers' certificate and its key.
const certificateFile = "certificate.pem"

// writeCertificate returns a client configuration that trusts a new certificate for 127.0.0.1.
func writeCertificate(directory string) (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateError := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyError := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateError, keyError); err != nil {
		return nil, err
	}
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	return &tls.Config{RootCAs: roots}, os.WriteFile(filepath.Join(directory, certificateFile), text, 0o600)
}

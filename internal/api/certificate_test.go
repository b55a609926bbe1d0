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
	"testing"
	"testing/synctest"
	"time"
)

// writeCertificate replaces the file at path by a new certificate and its key, and returns the certificate.
func writeCertificate(t *testing.T, path string) []byte {
	public, private, _ := ed25519.GenerateKey(nil)
	certificate, certificateError := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	key, keyError := x509.MarshalPKCS8PrivateKey(private)
	encoded := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	if err := errors.Join(certificateError, keyError, os.WriteFile(path, encoded, 0o600)); err != nil {
		t.Fatal(err)
	}
	return certificate
}

func TestRenewedCertificateIsLoadedAndDamagedOneIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tls.pem")
		loader := certificateLoader{config: Config{Logger: slog.New(slog.DiscardHandler), Settings: Settings{TLSCertificateFile: path, TLSKeyFile: path}}}
		expectCertificate := func(description string, expected []byte) {
			t.Helper()
			if served, err := loader.getCertificate(nil); err != nil || !bytes.Equal(served.Certificate[0], expected) {
				t.Fatalf("the %s certificate is not served; error is %v", description, err)
			}
		}
		if _, err := loader.getCertificate(nil); err == nil {
			t.Fatal("a missing file was accepted")
		}
		expectCertificate("first", writeCertificate(t, path))
		renewed := writeCertificate(t, path)
		time.Sleep(certificateReloadInterval)
		expectCertificate("renewed", renewed)
		if err := os.Truncate(path, 100); err != nil {
			t.Fatal(err)
		}
		time.Sleep(certificateReloadInterval)
		expectCertificate("last intact", renewed)
	})
}

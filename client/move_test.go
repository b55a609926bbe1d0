package client

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestNewHomeIsVerifiedWithItsOwnTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"relay_id":"ab12"}`) }))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	former, err := New("https://former.example", Options{TLS: &tls.Config{RootCAs: x509.NewCertPool()}, NewHomeTLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		t.Fatal(err)
	}
	home, err := former.ConnectHome(t.Context(), "ab", []string{server.URL})
	if err == nil {
		defer home.Close()
		_, err = home.GetHome(t.Context())
	}
	if err != nil {
		t.Errorf("the new home gives the error %v, expected none", err)
	}
}

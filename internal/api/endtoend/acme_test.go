package endtoend

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/acme"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

const acmeDomain = "relay.example"

// mockAuthority is an ACME server on loopback for one account and one domain. It validates
// tls-alpn-01 at relayAddress, and checks no signature of a request.
type mockAuthority struct {
	*httptest.Server
	t            *testing.T
	relayAddress string

	mutex       sync.Mutex
	isRefusing  bool
	isValidated bool
	issued      [][]byte // in DER
}

func (a *mockAuthority) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	w.Header().Set("Replay-Nonce", "nonce")
	w.Header().Set("Location", a.URL+"/order")
	writeObject := func(status int, text string) {
		w.WriteHeader(status)
		fmt.Fprint(w, strings.ReplaceAll(text, "$", a.URL))
	}
	const challenge = `{"type": "tls-alpn-01", "url": "$/challenge", "token": "token"}`
	switch path := r.URL.Path; {
	case path == "/directory":
		writeObject(http.StatusOK, `{"newNonce": "$/nonce", "newAccount": "$/account", "newOrder": "$/new-order"}`)
	case path == "/account":
		writeObject(http.StatusCreated, `{"status": "valid"}`)
	case path == "/new-order" && a.isRefusing:
		writeObject(http.StatusForbidden, `{"type": "urn:ietf:params:acme:error:caa", "detail": "a CAA record forbids it"}`)
	case path == "/new-order":
		a.isValidated = false
		writeObject(http.StatusCreated, `{"status": "pending", "authorizations": ["$/authorization"], "finalize": "$/finalize"}`)
	case path == "/authorization":
		status := map[bool]string{false: "pending", true: "valid"}[a.isValidated]
		writeObject(http.StatusOK, `{"status": "`+status+`", "identifier": {"type": "dns", "value": "`+acmeDomain+`"}, "challenges": [`+challenge+`]}`)
	case path == "/challenge":
		a.isValidated = a.validateChallenge()
		writeObject(http.StatusOK, challenge)
	case path == "/order":
		writeObject(http.StatusOK, `{"status": "ready", "finalize": "$/finalize"}`)
	case path == "/finalize":
		a.issueCertificate(r)
		writeObject(http.StatusOK, `{"status": "valid", "certificate": "$/certificate"}`)
	case path == "/certificate":
		_ = pem.Encode(w, &pem.Block{Type: "CERTIFICATE", Bytes: a.issued[len(a.issued)-1]})
	}
}

func (a *mockAuthority) validateChallenge() bool {
	const acmeIdentifierOID = "1.3.6.1.5.5.7.1.31"
	connection, err := tls.Dial("tcp", a.relayAddress, &tls.Config{ServerName: acmeDomain, NextProtos: []string{acme.ALPNProto}, InsecureSkipVerify: true})
	if err != nil {
		a.t.Errorf("the challenge's handshake failed: %v", err)
		return false
	}
	defer connection.Close()
	state := connection.ConnectionState()
	for _, extension := range state.PeerCertificates[0].Extensions {
		if extension.Id.String() == acmeIdentifierOID {
			return state.NegotiatedProtocol == acme.ALPNProto
		}
	}
	return false
}

// issueCertificate makes the first certificate due for renewal at once.
func (a *mockAuthority) issueCertificate(r *http.Request) {
	var envelope struct{ Payload string }
	var payload struct{ CSR string }
	_ = json.NewDecoder(r.Body).Decode(&envelope) // each failure shows in the parsing of the request
	decoded, _ := base64.RawURLEncoding.DecodeString(envelope.Payload)
	_ = json.Unmarshal(decoded, &payload)
	decoded, _ = base64.RawURLEncoding.DecodeString(payload.CSR)
	request, err := x509.ParseCertificateRequest(decoded)
	if err != nil {
		a.t.Errorf("parse the certificate request: %v", err)
		return
	}
	template := &x509.Certificate{DNSNames: request.DNSNames, NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(time.Hour)}
	if len(a.issued) > 0 {
		template.NotAfter = time.Now().Add(90 * 24 * time.Hour)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.Certificate(), request.PublicKey, a.TLS.Certificates[0].PrivateKey)
	if err != nil {
		a.t.Errorf("create the certificate: %v", err)
	}
	a.issued = append(a.issued, certificate)
}

func TestACMEObtainsRenewsAndKeepsACertificate(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home, rootsPath := c.FindHome("bob"), filepath.Join(t.TempDir(), "roots.pem")
	authority := &mockAuthority{t: t, relayAddress: strings.TrimPrefix(home.APIURL, "http://"), isRefusing: true}
	authority.Server = httptest.NewUnstartedServer(authority)
	authority.StartTLS()
	t.Cleanup(authority.Close)
	apitest.RequireNoError(t, os.WriteFile(rootsPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate().Raw}), 0o600))
	c.KillRelay(home.Index)
	c.WriteSettings(home.Index, func(settings *config.Settings) {
		settings.API.ACME = api.ACMESettings{Domains: []string{acmeDomain}, DirectoryURL: authority.URL + "/directory", AcceptTerms: true}
	})
	restartWithAuthority := func(previous *relayProcess, isRefusing bool) *relayProcess {
		previous.kill()
		authority.mutex.Lock()
		defer authority.mutex.Unlock()
		authority.isRefusing = isRefusing
		return startRelayProcess(c, home.Index, "SSL_CERT_FILE="+rootsPath)
	}

	relay := startRelayProcess(c, home.Index, "SSL_CERT_FILE="+rootsPath)
	waitForLocalStatus(c, home.Index, "the refusal is reported", func(status client.RelayStatus) bool {
		return slices.ContainsFunc(status.ProblemDetails, func(listed client.Problem) bool {
			return listed.Code == "certificate_unusable" && strings.Contains(listed.Message, "a CAA record forbids it")
		})
	})
	for _, isRefusing := range []bool{false, true} { // the last start has only its cache
		relay = restartWithAuthority(relay, isRefusing)
		waitForLocalStatus(c, home.Index, "the renewed certificate is in use", func(status client.RelayStatus) bool {
			return time.Until(status.CertificateExpiresAt) > 24*time.Hour && listCertificateProblems(status) == ""
		})
	}
	for _, serverName := range []string{acmeDomain, "other.example"} {
		connection, err := tls.Dial("tcp", authority.relayAddress, &tls.Config{ServerName: serverName, NextProtos: []string{"h2"}, InsecureSkipVerify: true})
		apitest.RequireNoError(t, err)
		state := connection.ConnectionState()
		connection.Close()
		if served := state.PeerCertificates[0]; served.CheckSignatureFrom(authority.Certificate()) != nil || served.VerifyHostname(acmeDomain) != nil || state.NegotiatedProtocol != "h2" {
			t.Errorf("%s gets a certificate for %v with protocol %q, expected the issued one with h2", serverName, served.DNSNames, state.NegotiatedProtocol)
		}
	}
	authority.mutex.Lock()
	defer authority.mutex.Unlock()
	if len(authority.issued) != 2 {
		t.Errorf("%d certificates were issued, expected the first and its renewal", len(authority.issued))
	}
}

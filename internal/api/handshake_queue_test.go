package api

import (
	"crypto"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const signatureDuration = 200 * time.Millisecond

// slowSigner takes signatureDuration of virtual time on a single processor.
type slowSigner struct {
	crypto.Signer
	processor      chan struct{}
	signatureCount atomic.Int64
}

func (s *slowSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.processor <- struct{}{}
	time.Sleep(signatureDuration)
	<-s.processor
	s.signatureCount.Add(1)
	return s.Signer.Sign(random, digest, options)
}

type fixedCertificate struct {
	certificateSource
	certificate tls.Certificate
}

func (f *fixedCertificate) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &f.certificate, nil
}

// slowTLSServer performs handshakes over pipes as net/http does, with one slot.
type slowTLSServer struct {
	handler     *Handler
	config      *tls.Config
	signer      *slowSigner
	connections sync.WaitGroup
}

func startSlowTLSServer(t *testing.T) *slowTLSServer {
	path := filepath.Join(t.TempDir(), "tls.pem")
	file, _ := encodeCertificate(t, time.Now(), time.Now().Add(time.Hour))
	certificate, err := tls.X509KeyPair(file, file)
	if err != nil || os.WriteFile(path, file, 0o600) != nil {
		t.Fatalf("cannot prepare the certificate: %v", err)
	}
	s := &slowTLSServer{signer: &slowSigner{Signer: certificate.PrivateKey.(crypto.Signer), processor: make(chan struct{}, 1)}, handler: &Handler{
		config:     Config{AdminToken: "admin", Logger: slog.New(slog.DiscardHandler), Settings: Settings{TLSCertificateFile: path, TLSKeyFile: path}},
		handshakes: handshakeQueue{getSlotCount: func() int { return 1 }},
	}}
	if s.config, err = s.handler.startTLS(t.Context()); err != nil {
		t.Fatal(err)
	}
	certificate.PrivateKey, s.config.SessionTicketsDisabled = s.signer, true
	s.handler.certificates = &fixedCertificate{certificate: certificate}
	return s
}

func (s *slowTLSServer) openConnection() net.Conn {
	local, remote := net.Pipe()
	s.connections.Go(func() {
		connection := &clientConnection{Conn: remote, table: &s.handler.connections}
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(headerTimeout))
		_ = tls.Server(connection, s.config).Handshake() // the client sees any failure
	})
	return local
}

func performHandshake(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	return tls.Client(connection, &tls.Config{InsecureSkipVerify: true}).Handshake()
}

func TestReturningClientsAllConnectWhateverTheirTimeout(t *testing.T) {
	for _, clientTimeout := range []time.Duration{2 * time.Second, 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const clientCount = 150
			server, deadline := startSlowTLSServer(t), time.Now().Add(2*clientCount*signatureDuration)
			var clients sync.WaitGroup
			var connectedCount atomic.Int64
			for index := range clientCount {
				clients.Go(func() {
					for delay := time.Duration(index) * 20 * time.Millisecond; time.Now().Before(deadline); {
						time.Sleep(delay)
						connection := server.openConnection()
						err := performHandshake(connection, clientTimeout)
						connection.Close()
						if err == nil {
							connectedCount.Add(1)
							return
						}
					}
				})
			}
			clients.Wait()
			server.connections.Wait()
			if connectedCount.Load() != clientCount || server.handler.handshakes.activeCount != 0 {
				t.Errorf("with a timeout of %v, %d of %d clients connected for %d signatures, and %d slots are held",
					clientTimeout, connectedCount.Load(), clientCount, server.signer.signatureCount.Load(), server.handler.handshakes.activeCount)
			}
		})
	}
}

func TestOperatorBypassesAFullHandshakeQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startSlowTLSServer(t)
		server.handler.handshakes.acquireSlot()
		operator, _ := NewOperatorTLSConfig("admin") // the handshake fails without it
		if err := tls.Client(server.openConnection(), operator).Handshake(); err != nil {
			t.Errorf("the operator's handshake failed: %v", err)
		}
		if err := performHandshake(server.openConnection(), time.Minute); err == nil || server.handler.handshakes.timeoutCount.Load() != 1 {
			t.Errorf("a client's handshake has error %v, expected one timeout in the queue", err)
		}
		server.connections.Wait()
	})
}

// unreadConnection is a client that sends its ClientHello and never reads the answer.
type unreadConnection struct{ net.Conn }

func (unreadConnection) Read([]byte) (int, error) { return 0, io.EOF }

func TestStalledClientsHoldNoHandshakeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startSlowTLSServer(t)
		server.openConnection() // it sends nothing
		_ = performHandshake(unreadConnection{server.openConnection()}, time.Minute)
		time.Sleep(signatureDuration)
		if err := performHandshake(server.openConnection(), 2*signatureDuration); err != nil {
			t.Errorf("the handshake after those of two stalled clients failed: %v", err)
		}
		server.connections.Wait()
	})
}

func TestOnlyTheRelaysOwnFaultsAreLogged(t *testing.T) {
	var output strings.Builder
	log := newServerLog(slog.New(slog.NewTextHandler(&output, nil)))
	for range 100 {
		log.newErrorLog().Print(`http: TLS handshake error from 192.0.2.1:1: tls: client requested unsupported application protocols (["http: panic serving"])`)
		log.newErrorLog().Print("http2: server connection error from 192.0.2.1:1: connection error: PROTOCOL_ERROR")
		log.newErrorLog().Print("http2: panic serving 192.0.2.1:1: index out of range")
	}
	if text := output.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, "index out of range") || log.connectionCount.Load() != 200 {
		t.Errorf("the log is %q with %d counted lines, expected one panic and 200", text, log.connectionCount.Load())
	}
}

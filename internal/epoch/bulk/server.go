package bulk

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	maxConnections  = 64
	maxPublications = 2
	maxHeaderSize   = 16 << 10
	// MaxDescriptors bounds the open files of Serve: each connection, and the snapshot that it transfers.
	MaxDescriptors = 2 * maxConnections
	// MinBytesPerSecondPerUpload is the least rate at which an upload outruns the client's timeout.
	MinBytesPerSecondPerUpload = 16 << 10
)

// Rejection is the cause for which a server refused a request.
type Rejection string

// The causes of rejection.
const (
	RejectionMalformed  Rejection = "malformed"
	RejectionBusy       Rejection = "busy"
	RejectionNoSnapshot Rejection = "no_snapshot"
	RejectionInvalid    Rejection = "invalid"
	RejectionInternal   Rejection = "internal"
)

// Rejections lists every Rejection.
var Rejections = []Rejection{RejectionMalformed, RejectionBusy, RejectionNoSnapshot, RejectionInvalid, RejectionInternal}

// Backend is the relay behind a server. Its methods are called concurrently. An error that wraps
// ErrNoSnapshot or ErrRejected is shown to the client, and any other is only logged.
type Backend interface {
	DescribeRelay(ctx context.Context) (Probe, error)
	// WriteTransfer writes target for a client that has the known snapshots.
	WriteTransfer(output io.Writer, target graph.Hash, known []graph.Hash) error
	// PublishEpoch verifies manifest before it reads transfer, which is nil if the client sent none.
	PublishEpoch(manifest *epoch.SignedManifest, transfer io.Reader) error
	// PublishHandover spreads a manifest that names successors, without its snapshot.
	PublishHandover(manifest *epoch.SignedManifest) error
	CountRejection(Rejection)
	// ReserveUplink takes one of the slots that all relays of the machine share, or returns nil.
	ReserveUplink(slotCount int) (release func())
}

// ServerConfig holds the dependencies of Serve.
type ServerConfig struct {
	Keys    []*identity.PrivateKey // of the relay's shards; the first is the relay's own
	Backend Backend
	// MaxUploads bounds the uploads that are not slow. Further clients turn to other relays, so a snapshot spreads as a tree.
	MaxUploads           int
	UploadBytesPerSecond int // over all uploads
	Logger               *slog.Logger
	// ServeDatagrams, if set, takes each connection from DialDatagrams, and returns when it has ended.
	ServeDatagrams func(net.Conn)
	// LinkListener, if set, has further connections, from clients that could not use TCP.
	LinkListener net.Listener
	// ListPeerSources, if set, returns link.GetSource of each linked peer. Their requests precede anonymous ones.
	ListPeerSources func() map[netip.Prefix]bool
}

type server struct {
	ServerConfig
	uploadLimiter, dialBackLimiter *rate.Limiter
	uploads                        *uploadTable
	peers                          peerSources
}

// Serve answers requests on listener until ctx is cancelled, and closes listener.
func Serve(ctx context.Context, listener net.Listener, config ServerConfig) error {
	defer listener.Close()
	tlsConfig := newServerTLSConfig(config.Keys)
	s := &server{
		ServerConfig: config, uploads: newUploadTable(config.MaxUploads, config.UploadBytesPerSecond, config.Backend.ReserveUplink),
		uploadLimiter: rate.NewLimiter(rate.Limit(config.UploadBytesPerSecond), chunkSize), dialBackLimiter: rate.NewLimiter(1, 8),
	}
	s.peers.list = config.ListPeerSources
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+probePath, s.newHandler(maxConnections, s.handleProbe))
	routes.HandleFunc("GET "+snapshotsPath+"{hash}", s.newHandler(maxConnections, s.handleDownload))
	routes.HandleFunc("POST "+epochsPath, s.newHandler(maxPublications, s.handlePublication))
	routes.HandleFunc("POST "+handoversPath, s.newHandler(maxPublications, s.handleHandover))
	routes.HandleFunc("POST "+dialBackPath, s.newHandler(maxConnections, s.handleDialBack))
	httpServer := &http.Server{
		Handler: routes, ReadTimeout: handshakeTimeout, MaxHeaderBytes: maxHeaderSize,
		BaseContext: func(net.Listener) context.Context { return ctx }, // for package dial
		ErrorLog:    slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	acceptDatagrams(httpServer, tlsConfig, config.ServeDatagrams)
	httpServer.SetKeepAlivesEnabled(false)
	defer httpServer.Close()
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if config.LinkListener != nil {
		go func() { _ = httpServer.Serve(tls.NewListener(config.LinkListener, tlsConfig)) }() // fails only when it is closed
	}
	if err := httpServer.Serve(tls.NewListener(newLimitedListener(listener, maxConnections, s.peers.isPeer), tlsConfig)); ctx.Err() == nil {
		return err
	}
	return nil
}

var errBusy = errors.New("relay is busy")

// newHandler limits the concurrency of handle and turns its error into a response.
func (s *server) newHandler(concurrency int, handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	slots := semaphore.NewWeighted(int64(concurrency))
	return func(response http.ResponseWriter, request *http.Request) {
		err := errBusy
		if slots.TryAcquire(1) {
			defer slots.Release(1)
			err = handle(response, request)
		}
		if err != nil {
			s.writeError(response, err)
		}
	}
}

func (s *server) writeError(response http.ResponseWriter, err error) {
	cause, status, message := RejectionInternal, http.StatusInternalServerError, err.Error()
	switch {
	case errors.Is(err, wire.ErrMalformed):
		cause, status = RejectionMalformed, http.StatusBadRequest
	case errors.Is(err, errBusy):
		cause, status = RejectionBusy, http.StatusServiceUnavailable
	case errors.Is(err, ErrNoSnapshot):
		cause, status = RejectionNoSnapshot, http.StatusNotFound
	case errors.Is(err, ErrRejected):
		cause, status = RejectionInvalid, http.StatusForbidden
	default:
		s.Logger.Warn("bulk request failed", "error", err)
		message = "request failed; the relay's log has the cause"
	}
	s.Backend.CountRejection(cause)
	http.Error(response, message, status)
}

func (s *server) handleProbe(response http.ResponseWriter, request *http.Request) error {
	probe, err := s.Backend.DescribeRelay(request.Context())
	if err == nil {
		writeJSON(response, probe)
	}
	return err
}

func (s *server) handleDownload(response http.ResponseWriter, request *http.Request) error {
	texts := append([]string{request.PathValue("hash")}, request.URL.Query()[baseParameter]...)
	hashes := make([]graph.Hash, len(texts))
	for index, text := range texts {
		if index > epoch.MaxBases || hashes[index].UnmarshalText([]byte(text)) != nil {
			return wire.ErrMalformed
		}
	}
	from, err := parsePosition(request.URL.Query())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	source := parseSource(request.RemoteAddr)
	admitted := s.uploads.admitUpload(source, s.peers.isPeer(source), cancel)
	if admitted == nil {
		return errBusy
	}
	defer s.uploads.removeUpload(admitted)
	output := &uploadWriter{server: s, ctx: ctx, response: response, upload: admitted}
	defer context.AfterFunc(ctx, output.interrupt)()
	response.Header().Set("Content-Type", "application/octet-stream")
	err = s.Backend.WriteTransfer(newResumingWriter(output, response.Header(), from), hashes[0], hashes[1:])
	if err != nil && output.hasStarted {
		panic(http.ErrAbortHandler) // the client must not see a complete response
	}
	return err
}

func readManifest(request *http.Request) (*epoch.SignedManifest, error) {
	encoded, err := base64.StdEncoding.DecodeString(request.Header.Get(manifestHeader))
	reader := wire.NewReader(encoded)
	manifest := epoch.ReadSignedManifest(&reader)
	if err != nil || reader.Finish() != nil {
		return nil, wire.ErrMalformed
	}
	return manifest, nil
}

func (s *server) handleHandover(_ http.ResponseWriter, request *http.Request) error {
	manifest, err := readManifest(request)
	if err != nil || manifest.Successors.IsZero() {
		return wire.ErrMalformed
	}
	return s.Backend.PublishHandover(manifest)
}

func (s *server) handlePublication(response http.ResponseWriter, request *http.Request) error {
	manifest, err := readManifest(request)
	if err != nil {
		return err
	}
	var transfer io.Reader
	if request.ContentLength != 0 {
		controller := http.NewResponseController(response)
		transfer = &progressReader{input: request.Body, stepSize: chunkSize, extendDeadline: func() { _ = controller.SetReadDeadline(time.Now().Add(chunkTimeout)) }}
	}
	return s.Backend.PublishEpoch(manifest, transfer)
}

func writeJSON(response http.ResponseWriter, value any) {
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(chunkTimeout))
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // fails only if the client has gone
}

func readJSON(input io.Reader, value any) error {
	return json.NewDecoder(io.LimitReader(input, maxJSONSize)).Decode(value)
}

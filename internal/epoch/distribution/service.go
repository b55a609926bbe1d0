// Package distribution does the I/O of a relay's epoch.Manager. It connects the manager to the cache
// directory, to the saved manifests, and to other relays and publishers over the bulk protocol.
package distribution

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Limits holds the tunable bounds of a Service.
type Limits struct {
	// UploadBytesPerSecond caps the total rate at which snapshots are sent to peers.
	UploadBytesPerSecond int `json:"upload_bytes_per_second"`
	// MaxUploads is the number of peers served at once. A low rate reduces it.
	MaxUploads int `json:"max_uploads"`
	// EmbedWorkers is the number of cores that an embedding uses, at low priority; 0 selects all.
	EmbedWorkers int `json:"embed_workers"`
}

// DefaultLimits returns the limits for a relay with an uplink of a few hundred Mbit/s.
func DefaultLimits() Limits { return Limits{UploadBytesPerSecond: 16 << 20, MaxUploads: 2} }

// Config holds the dependencies of a Service.
type Config struct {
	Network        epoch.Network
	Key            *identity.PrivateKey
	ShardKeys      []*identity.PrivateKey // of the relay's other shards, by which peers may know it
	CacheDirectory string
	StatePath      string   // the file of epoch.Config.State
	WorkerCommand  []string // see cache.Cache
	// Post runs action under the driver's mutex and then advances the state machines. It is called
	// from the Service's goroutines, and may drop action once the relay is stopping.
	Post           func(action func(now clock.Instant))
	ServeDatagrams func(net.Conn) // see bulk.ServerConfig
	LinkListener   net.Listener   // likewise
	// DialOverLink opens a connection to the LinkListener of a peer.
	DialOverLink    func(identity.RelayID) (net.Conn, error)
	ListPeerSources func() map[netip.Prefix]bool // see bulk.ServerConfig
	Limits          Limits
	Counters        *counter.Set
	Logger          *slog.Logger
}

// Service is the epoch.Loader of a real relay, and the backend of its bulk server.
type Service struct {
	config   Config
	cache    cache.Cache
	listenIP net.IP // nil if the relay listens on every address
	// ensureReadableCache precedes every use of the cache that maps a file in this process.
	ensureReadableCache func()

	ctx        context.Context
	cancel     context.CancelFunc
	startMutex sync.Mutex // orders starting a goroutine before Close waits for it
	goroutines sync.WaitGroup

	lastSource    epoch.Source           // that made progress in a failed download; belongs to the one outstanding fetch
	deltaMutex    sync.Mutex             // anonymous requests may keep at most one worker busy
	latestState   atomic.Pointer[[]byte] // of this run, for the nodes that start later
	unsavedState  chan pendingState      // holds the latest state only
	flushRequests chan chan struct{}     // each is closed once the latest state is written
	checkMutex    sync.Mutex             // held during a reachability check, which alone reads nonces
	nonces        chan bulk.Nonce

	// The driver's mutex guards the remaining fields.
	manager    *epoch.Manager
	links      link.Links
	entries    map[*epoch.Epoch]*cache.Entry
	downloads  *counter.Counter
	rejections map[bulk.Rejection]*counter.Counter
}

// Open returns a Service that can load epochs at once, and serves peers after Serve. It takes only the values of ctx.
func Open(ctx context.Context, config Config) (*Service, error) {
	if limits := config.Limits; limits.UploadBytesPerSecond < bulk.MinBytesPerSecondPerUpload || limits.MaxUploads < 1 || limits.EmbedWorkers < 0 {
		return nil, fmt.Errorf("snapshot upload_bytes_per_second %d, max_uploads %d and embed_workers %d must be at least %d, 1 and 0",
			limits.UploadBytesPerSecond, limits.MaxUploads, limits.EmbedWorkers, bulk.MinBytesPerSecondPerUpload)
	}
	s := &Service{
		config:        config,
		cache:         cache.Cache{Directory: config.CacheDirectory, WorkerCommand: config.WorkerCommand, EmbedWorkers: config.Limits.EmbedWorkers},
		unsavedState:  make(chan pendingState, 1),
		flushRequests: make(chan chan struct{}),
		nonces:        make(chan bulk.Nonce, 8),
		entries:       map[*epoch.Epoch]*cache.Entry{},
		downloads:     config.Counters.Register("bulk_snapshots_downloaded"),
		rejections:    map[bulk.Rejection]*counter.Counter{},
	}
	for _, cause := range bulk.Rejections {
		s.rejections[cause] = config.Counters.RegisterCause("bulk_requests_rejected", string(cause))
	}
	s.ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	s.ensureReadableCache = sync.OnceFunc(func() {
		for _, path := range s.cache.RemoveUnreadableFiles(s.ctx) {
			config.Logger.Warn("removed an unreadable file from the cache directory; check the disk", "path", path)
		}
	})
	runtime.AddCleanup(s, closeEntries, s.entries)
	s.startGoroutine(s.writeStates)
	return s, nil
}

// Serve starts to answer bulk requests on listener, which Close closes. It does not block.
func (s *Service) Serve(listener net.Listener, manager *epoch.Manager, links link.Links) {
	s.manager, s.links = manager, links
	if address, ok := listener.Addr().(*net.TCPAddr); ok && !address.IP.IsUnspecified() {
		s.listenIP = address.IP
	}
	limits := s.config.Limits
	s.startGoroutine(func() {
		s.publishInstalledManifest()
		err := bulk.Serve(s.ctx, listener, bulk.ServerConfig{
			Keys: append([]*identity.PrivateKey{s.config.Key}, s.config.ShardKeys...), Backend: backend{s}, Logger: s.config.Logger,
			ServeDatagrams: s.config.ServeDatagrams, LinkListener: s.config.LinkListener, ListPeerSources: s.config.ListPeerSources,
			UploadBytesPerSecond: limits.UploadBytesPerSecond,
			MaxUploads:           min(limits.MaxUploads, limits.UploadBytesPerSecond/bulk.MinBytesPerSecondPerUpload),
		})
		if err != nil {
			s.config.Logger.Error("bulk server stopped", "error", err)
		}
	})
}

// Close stops all work and writes the latest state. The caller must not hold the driver's mutex.
// Loaded epochs stay mapped until the Service is unreachable, because a request may outlast its relay.
func (s *Service) Close() {
	s.startMutex.Lock()
	s.cancel()
	s.startMutex.Unlock()
	s.goroutines.Wait()
}

func closeEntries(entries map[*epoch.Epoch]*cache.Entry) {
	for _, entry := range entries {
		entry.Close()
	}
}

func (s *Service) publishInstalledManifest() {
	manifest, err := s.cache.ReadInstalledManifest(s.config.Network)
	if err != nil {
		s.config.Logger.Warn("ignoring the manifest in the cache directory", "error", err)
	} else if manifest != nil {
		// A rejection is counted, and is normal once later epochs exist.
		_ = s.callLocked(s.ctx, func(now clock.Instant) error { return s.manager.Publish(now, manifest) })
	}
}

// startGoroutine does nothing after Close.
func (s *Service) startGoroutine(run func()) {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	if s.ctx.Err() == nil {
		s.goroutines.Go(run)
	}
}

// callLocked runs action under the driver's mutex and returns its error. If a context ends first,
// action may still run later.
func (s *Service) callLocked(ctx context.Context, action func(now clock.Instant) error) error {
	result := make(chan error, 1)
	s.config.Post(func(now clock.Instant) { result <- action(now) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

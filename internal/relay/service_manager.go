package relay

import (
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/coreos/go-systemd/v22/daemon"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/node"
)

// ignoreReloadSignal keeps a service running through SIGHUP. A service has no terminal that could hang up, so
// the signal is a certificate hook's request to reload, which the API does by itself.
func ignoreReloadSignal() {
	if os.Getenv("NOTIFY_SOCKET") != "" {
		signal.Ignore(syscall.SIGHUP)
	}
}

// notifyStarted lets "systemctl start" return. That means valid settings, open ports and locked directories, and
// not CheckReady: a relay may wait for its peers for hours, and a start timeout must not end it meanwhile.
func (r *Relay) notifyStarted() { r.notifyServiceManager(daemon.SdNotifyReady) }

// feedWatchdog notifies the service manager, if that expects it, for as long as no shard is deadlocked.
func (r *Relay) feedWatchdog() {
	timeout, _ := daemon.SdWatchdogEnabled(false) // 0 after an error
	for timeout > 0 && clock.Sleep(r.running, timeout/10) {
		shards := slices.Clone(r.listShards())
		if r.machine != nil {
			for _, current := range r.machine.listServingTerms() {
				shards = append(shards, current.primary)
			}
		}
		for _, s := range shards {
			s.ReadNode(func(*node.Node) {})
		}
		r.notifyServiceManager(daemon.SdNotifyWatchdog)
	}
}

func (r *Relay) notifyStopping() { r.notifyServiceManager(daemon.SdNotifyStopping) }

func (r *Relay) notifyServiceManager(state string) {
	if !r.platform.OwnsProcess {
		return
	}
	if _, err := daemon.SdNotify(false, state); err != nil {
		r.logger.Warn("cannot notify the service manager", "state", state, "error", err)
	}
}

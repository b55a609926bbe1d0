package api

import (
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const metricPrefix = "hypermesh_"

// newMetricsHandler serves Prometheus metrics. They reveal a relay's traffic, so a scraper on
// another machine needs the admin token.
func (h *Handler) newMetricsHandler() handlerFunc {
	getExporter := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(statusCollector{h}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		// A gzip encoder would cost about 1 MiB of memory.
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := h.authenticateAdmin(r); err != nil && !isLocalRequest(r) {
			return err
		}
		getExporter().ServeHTTP(w, r)
		return nil
	}
}

func isLocalRequest(r *http.Request) bool {
	source, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && source.Addr().IsLoopback() && r.Header.Get("X-Forwarded-For") == "" && r.Header.Get("Forwarded") == ""
}

// statusCollector converts the relay's status at each scrape.
type statusCollector struct{ handler *Handler }

// Describe sends nothing, because the counters are not known in advance.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.handler.collectStatus()
	sendGauge := func(name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	var ready float64
	if status.Ready {
		ready = 1
	}
	sendGauge("ready", "1 if the relay accepts sends.", ready)
	sendGauge("problems", "Conditions that need the operator's attention.", float64(len(status.Problems)))
	sendGauge("epoch", "Number of the active epoch.", float64(status.Epoch))
	sendGauge("held_epochs", "Epochs in which the relay can route.", float64(len(status.HeldEpochs)))
	sendGauge("peers", "Links to other relays.", float64(status.Peers))
	sendGauge("route_entries", "Entries of the active route table.", float64(status.RouteEntries))
	sendGauge("accounts", "Hosted accounts.", float64(status.Accounts))
	sendGauge("replicas", "Peers that store a copy of the log.", float64(len(status.Replicas)))
	sendGauge("pending_messages", "Saved messages that are neither delivered nor failed.", float64(status.PendingMessages))
	sendGauge("unsettled_messages", "Failed messages whose delivery is unknown.", float64(status.UnsettledMessages))
	sendGauge("unacknowledged_events", "Events in all mailboxes.", float64(status.UnacknowledgedEvents))
	sendGauge("log_bytes", "Size of the relay's log.", float64(status.LogBytes))
	for key, value := range status.Counters {
		name, cause, _ := strings.Cut(key, ".")
		description := prometheus.NewDesc(metricPrefix+name+"_total", "Count of "+strings.ReplaceAll(name, "_", " ")+".", []string{"cause"}, nil)
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), cause)
	}
}

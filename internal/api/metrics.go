package api

import (
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"mosaiccommons.example/hypermesh/client"
)

const metricPrefix = "hypermesh_"

// newMetricsHandler serves Prometheus metrics. They reveal a relay's traffic, so the caller must restrict access.
func (h *Handler) newMetricsHandler() handlerFunc {
	getExporter := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(statusCollector{h}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		// A gzip encoder would cost about 1 MiB of memory.
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return func(w http.ResponseWriter, r *http.Request) error {
		getExporter().ServeHTTP(w, r)
		return nil
	}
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
	sendGauge("ready", "1 if the relay serves its accounts and can receive.", ready)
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
	collectShards(metrics, status.Shards)
	collectHistograms(metrics, status.Histograms)
	for key, value := range status.Counters {
		name, cause, _ := strings.Cut(key, ".")
		description := prometheus.NewDesc(metricPrefix+name+"_total", "Count of "+strings.ReplaceAll(name, "_", " ")+".", []string{"cause"}, nil)
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), cause)
	}
}

func collectShards(metrics chan<- prometheus.Metric, shards []client.Shard) {
	for index, shard := range shards {
		sendValue := func(name, help string, kind prometheus.ValueType, value float64) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, []string{"shard"}, nil), kind, value, strconv.Itoa(index))
		}
		sendValue("shard_busy_seconds_total", "Time that the shard has worked. Its rate is the shard's utilization.", prometheus.CounterValue, shard.BusySeconds)
		sendValue("shard_accounts", "Accounts that the shard hosts.", prometheus.GaugeValue, float64(shard.Accounts))
		sendValue("shard_pending_messages", "The shard's saved messages that are neither delivered nor failed.", prometheus.GaugeValue, float64(shard.PendingMessages))
	}
}

func collectHistograms(metrics chan<- prometheus.Metric, histograms map[string]client.Histogram) {
	for name, histogram := range histograms {
		buckets := make(map[float64]uint64, len(histogram.Buckets))
		for _, bucket := range histogram.Buckets {
			buckets[bucket.MaxSeconds] = bucket.Count
		}
		description := prometheus.NewDesc(metricPrefix+name+"_seconds", "Distribution of "+strings.ReplaceAll(name, "_", " ")+".", nil, nil)
		metrics <- prometheus.MustNewConstHistogram(description, histogram.Count, histogram.SumSeconds, buckets)
	}
}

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
	sendGauge("ready", "1 if the relay serves its accounts and can receive.", convertFlag(status.Ready))
	sendGauge("problems", "Conditions that need the operator's attention.", float64(len(status.Problems)))
	sendGauge("epoch", "Number of the active epoch.", float64(status.Epoch))
	sendGauge("held_epochs", "Epochs in which the relay can route.", float64(len(status.HeldEpochs)))
	sendGauge("peers", "Channels between a shard of this relay and one of another.", float64(status.Peers))
	sendGauge("links", "Links to other relays.", float64(status.Links))
	busy := prometheus.NewDesc(metricPrefix+"link_busy_seconds_total", "Time that a relay with several shards has spent on its links, on one thread.", nil, nil)
	metrics <- prometheus.MustNewConstMetric(busy, prometheus.CounterValue, status.LinkBusySeconds)
	sendGauge("route_entries", "Entries of the active route table.", float64(status.RouteEntries))
	sendGauge("accounts", "Hosted accounts.", float64(status.Accounts))
	sendGauge("replicas", "Peers that store a copy of the log.", float64(len(status.Replicas)))
	sendGauge("pending_messages", "Saved messages that are neither delivered nor failed.", float64(status.PendingMessages))
	sendGauge("unsettled_messages", "Failed messages whose delivery is unknown.", float64(status.UnsettledMessages))
	sendGauge("unacknowledged_events", "Events in all mailboxes.", float64(status.UnacknowledgedEvents))
	sendGauge("log_bytes", "Size of the relay's log.", float64(status.LogBytes))
	sendGauge("overdue_messages", "Failed messages that are retried automatically.", float64(status.OverdueMessages))
	sendGauge("api_connections", "Client connections that carry an authenticated request.", float64(status.Connections))
	sendGauge("api_connection_limit", "Client connections that memory, descriptors and the settings allow.", float64(status.ConnectionLimit))
	sendGauge("memory_limit_bytes", "Memory of the machine or container when the relay started.", float64(status.MemoryLimitBytes))
	if !status.CertificateExpiresAt.IsZero() {
		sendGauge("certificate_expiry_timestamp_seconds", "Earliest expiry of the served TLS certificates, in Unix time.", float64(status.CertificateExpiresAt.Unix()))
	}
	for _, held := range status.HeldEpochs {
		if held.Active {
			age := c.handler.config.ReadClock().Sub(held.ActivatesAt)
			sendGauge("epoch_age_seconds", "Time since the active epoch was due to start. It grows while no newer one arrives.", max(0, age.Seconds()))
		}
	}
	collectProblems(metrics, status.ProblemDetails)
	collectReplicas(metrics, status.Replicas)
	collectShards(metrics, status.Shards)
	collectHistograms(metrics, status.Histograms)
	if status.Group != nil {
		collectGroup(metrics, status.Group)
	}
	for key, value := range status.Counters {
		name, cause, _ := strings.Cut(key, ".")
		description := prometheus.NewDesc(metricPrefix+name+"_total", getMetricHelp(name), []string{"cause"}, nil)
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), cause)
	}
}

// sendLabelledGauges sends one series for each value of the label.
func sendLabelledGauges(metrics chan<- prometheus.Metric, name, help, label string, values map[string]float64) {
	description := prometheus.NewDesc(metricPrefix+name, help, []string{label}, nil)
	for labelValue, value := range values {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labelValue)
	}
}

func collectProblems(metrics chan<- prometheus.Metric, problems []client.Problem) {
	counts := map[string]float64{}
	for _, listed := range problems {
		counts[listed.Code]++
	}
	sendLabelledGauges(metrics, "problem", "Current problems with this code; absent if there is none. The status describes them.", "code", counts)
}

// collectReplicas has no label for a replica's ID, because replicas change.
func collectReplicas(metrics chan<- prometheus.Metric, replicas []client.Replica) {
	lags, counts := map[string]float64{"primary": 0, "secondary": 0}, map[string]float64{"caught_up": 0}
	for _, replica := range replicas {
		role := "secondary"
		if replica.Primary {
			role = "primary"
		}
		lags[role] = max(lags[role], float64(replica.LagBytes))
		counts[replica.State]++
	}
	sendLabelledGauges(metrics, "replica_lag_bytes", "Most bytes of a log that a replica in this role has not confirmed.", "role", lags)
	sendLabelledGauges(metrics, "replicas_by_state", "Peers that store a copy of the log, by the state of that copy.", "state", counts)
}

func collectShards(metrics chan<- prometheus.Metric, shards []client.Shard) {
	for _, shard := range shards {
		sendValue := func(name, help string, kind prometheus.ValueType, value float64) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, []string{"shard"}, nil), kind, value, strconv.Itoa(shard.Index))
		}
		sendValue("shard_busy_seconds_total", "Time that the shard has worked. Its rate is the shard's utilization.", prometheus.CounterValue, shard.BusySeconds)
		sendValue("shard_accounts", "Accounts that the shard hosts.", prometheus.GaugeValue, float64(shard.Accounts))
		sendValue("shard_history_bytes", "Acknowledged messages that the shard's accounts keep for their history_days.", prometheus.GaugeValue, float64(shard.HistoryBytes))
		sendValue("shard_stored_bytes", "Unacknowledged events and undelivered messages of the shard's accounts.", prometheus.GaugeValue, float64(shard.StoredBytes))
		sendValue("shard_storage_limit_bytes", "What the settings, the disk and the replicas let the shard store; 0 until its log is recovered.", prometheus.GaugeValue, float64(shard.StorageLimitBytes))
		sendValue("shard_pending_messages", "The shard's saved messages that are neither delivered nor failed.", prometheus.GaugeValue, float64(shard.PendingMessages))
	}
}

// collectGroup has the figures that only a leader knows only at the leader.
func collectGroup(metrics chan<- prometheus.Metric, group *client.GroupStatus) {
	for index, shard := range group.Shards {
		sendValue := func(name, help string, value float64, labels prometheus.Labels) {
			description := prometheus.NewDesc(metricPrefix+"group_"+name, help, []string{"shard"}, labels)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, strconv.Itoa(index))
		}
		sendValue("leader", "1 if this machine serves the shard.", convertFlag(shard.Serving && shard.Leader == group.Machine), nil)
		sendValue("term", "The shard's Raft term. It rises with each change of leader.", float64(shard.Term), nil)
		if shard.Leader != group.Machine {
			continue
		}
		sendValue("spare_voters", "Machines that the shard can still lose without an outage.", float64(shard.SpareVoters), nil)
		sendValue("lost_redundancy", "1 if a voter is unresponsive or lags, or there are fewer than three.", convertFlag(shard.LostRedundancy), nil)
		for _, follower := range shard.Followers {
			sendValue("follower_lag_bytes", "Committed bytes that the machine has not confirmed.", float64(follower.LagBytes), prometheus.Labels{"machine": follower.Machine})
		}
	}
}

func convertFlag(flag bool) float64 {
	if flag {
		return 1
	}
	return 0
}

func collectHistograms(metrics chan<- prometheus.Metric, histograms map[string]client.Histogram) {
	for name, histogram := range histograms {
		buckets := make(map[float64]uint64, len(histogram.Buckets))
		for _, bucket := range histogram.Buckets {
			buckets[bucket.MaxSeconds] = bucket.Count
		}
		description := prometheus.NewDesc(metricPrefix+name+"_seconds", getMetricHelp(name), nil, nil)
		metrics <- prometheus.MustNewConstHistogram(description, histogram.Count, histogram.SumSeconds, buckets)
	}
}

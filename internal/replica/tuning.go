package replica

import "time"

// These values affect speed and cost, never safety.
const (
	replicaCount = 2
	maxMembers   = 5  // while replicas are being replaced
	maxRemotes   = 16 // members, and former members that still hold a copy

	// A record that is not urgent is committed within lazyFlushInterval. The members other than the primary get a
	// record within that time too, which bounds what is lost with two disks, and sync it within lazySyncInterval.
	lazyFlushInterval = time.Second
	lazySyncInterval  = 5 * time.Second
	// Records are committed and sent earlier once lazyBatchSize bytes have accumulated, and synced at lazySyncSize.
	lazyBatchSize = 48 << 10
	lazySyncSize  = 1 << 20

	// The primary is overdue after minAckTimeout plus twice its usual commit latency.
	minAckTimeout = 100 * time.Millisecond
	// A slow local disk extends that by up to maxOverloadMargin, because every failover adds about
	// ten syncs to an overload that the primary probably shares.
	maxOverloadMargin = 2 * time.Second
	// stallTimeout marks a replica whose link works, but whose disk does not, as failed.
	stallTimeout = 3 * time.Second
	// fetchTimeout ends a transfer of records that makes no progress.
	fetchTimeout = 10 * time.Second
	// replacementDelay lets a failed member restart before the whole log is copied to another relay.
	// It does not apply if no member is left.
	replacementDelay = 10 * time.Second
	// comparisonTimeout is how long a start waits for replicas that it does not require.
	comparisonTimeout = time.Second

	// With the link's timeout, keepaliveInterval lets a replica redial a restored owner within discovery_timeout.
	keepaliveInterval = 6 * time.Second
	blockageLogDelay  = 5 * time.Second
	retryInterval     = time.Second
	spoolPollInterval = 100 * time.Millisecond // while late records are in transit
	sendRetryInterval = 2 * time.Millisecond   // while a link's backlog is full
	// A replica reconnects to its owner every maxContactInterval, and after an hour of absence
	// every absentContactInterval.
	maxContactInterval    = 8 * time.Second
	absentContactInterval = 15 * time.Second
	maxUpgradeInterval    = 10 * time.Minute

	maxLinkBacklog = 7 << 19  // bytes in the buffer of a link's bulk stream
	streamWindow   = 16 << 20 // bytes that a replica has been sent but has not synced
	fetchWindow    = 8 << 20
	// maxTrimDelay is how many dead bytes the owner keeps for a replica that has not been sent them.
	maxTrimDelay = 256 << 20

	maxRetiredLogs = 32
	// locatePeerCount is how many peers are asked for an awaited relay at each connection attempt.
	locatePeerCount = 32

	// More witnesses make it rarer that none can confirm a change of replicas, and more common that a
	// start after a power loss waits for one.
	witnessCount = 8
	// A witness syncs a membership that needs no confirmation within witnessSyncDelay and a second.
	witnessSyncDelay          = 3 * time.Second
	secondConfirmationTimeout = 250 * time.Millisecond
	witnessSelectionInterval  = 3 * time.Second
	witnessAbsenceTimeout     = 30 * time.Second // without a link, until the witness is replaced
	witnessKeepaliveInterval  = time.Minute
)

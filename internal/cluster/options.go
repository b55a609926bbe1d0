package cluster

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/pflag"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Options configures a cluster.
type Options struct {
	Directory  string
	Executable string // runs "relay --dir DIRECTORY"; the default is this program
	Detached   bool   // the relays outlive the launcher
	Resume     bool   // reuse the keys and data in Directory

	ProductLimits bool              // do not scale the overlay's limits down to the cluster's size
	Limits        []string          // overrides of the form SECTION.NAME=JSON
	Conditions    config.Conditions // the initial ones of every relay
	// PrivateCache gives the last relay a cache of its own, so that it downloads and embeds each
	// published epoch itself.
	PrivateCache bool

	// The GroupCount relays with the most accounts are groups of GroupSize machines.
	GroupCount, GroupSize int
	GroupShardCount       int // 0 gives a group the shards of a single relay with its accounts

	// A shard is one machine's part of a larger cluster. Relay number n of its block, counted from 0, uses the
	// peer port BasePort+2n and the API port after it. The further ports of groups follow those of all relays.
	Shard     workload.Shard // see GetShard
	Hosts     []string       // at which others reach each machine of the shard's block; the default is loopback
	BasePort  int            // if 0, free ports are chosen
	Bootstrap []string       // the default is the first relays of this machine

	Progress    io.Writer                        // receives a line for each slow step; may be nil
	HandleCrash func(relay *Process, exit error) // called when a relay exits by itself; may be nil
}

// AddFlags registers the flags that every launching command takes.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&o.Conditions.RoundTrip.Duration, "rtt", 0, "round-trip time to add between any two relays")
	flags.Float64Var(&o.Conditions.Loss, "loss", 0, "share of datagrams that each relay drops")
	o.AddGroupFlags(flags)
	o.AddLimitFlags(flags)
	o.AddExecutableFlag(flags)
	flags.BoolVar(&o.Resume, "resume", false, "start again from the keys and data in --dir")
	flags.Var(&o.Shard, "shard", "run only this machine's part: the relays whose index is INDEX modulo COUNT")
	flags.StringSliceVar(&o.Hosts, "host", nil, "name or address at which other machines reach this one, or each of its block (default: loopback only)")
	flags.IntVar(&o.BasePort, "base-port", 0, "first port; each relay takes a peer port and then an API port (default: free ports)")
	flags.StringSliceVar(&o.Bootstrap, "bootstrap", nil, "`HOST:PORT` list, the same on every machine (default: the first three relays)")
}

// AddGroupFlags registers the flags that make relays groups.
func (o *Options) AddGroupFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.GroupCount, "groups", 0, "run this many relays, those with the most accounts, as groups of machines")
	flags.IntVar(&o.GroupShardCount, "group-shards", 0, "shards of each group (default: those of a single relay with its accounts)")
	flags.IntVar(&o.GroupSize, "group-size", defaultGroupSize, "machines in each group")
	flags.DurationVar(&o.Conditions.GroupRoundTrip.Duration, "group-rtt", 0, "round-trip time to add within a group (default: 2ms with --rtt)")
}

// AddExecutableFlag registers the flag that sets Executable.
func (o *Options) AddExecutableFlag(flags *pflag.FlagSet) {
	flags.StringVar(&o.Executable, "relay-binary", "", "run the relays with this hypermesh or meshlab `FILE` instead of this program")
}

// AddLimitFlags registers the flags that BuildLimits applies.
func (o *Options) AddLimitFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.ProductLimits, "product-limits", false, "use the default route table limits, which link a small cluster completely")
	flags.StringArrayVar(&o.Limits, "limit", nil, "set a relay limit, as `SECTION.NAME=VALUE`, such as overlay.follow_entries=2048; repeatable")
}

// Validate checks the options without touching the directory.
func (o *Options) Validate() error {
	switch {
	case o.Conditions.RoundTrip.Duration < 0:
		return fmt.Errorf("round-trip time %v is negative", o.Conditions.RoundTrip)
	case o.Conditions.GroupRoundTrip.Duration < 0:
		return fmt.Errorf("round-trip time %v within a group is negative", o.Conditions.GroupRoundTrip)
	case o.GroupCount < 0:
		return fmt.Errorf("group count %d is negative", o.GroupCount)
	case o.GroupCount > 0 && (o.getGroupSize() < defaultGroupSize || o.getGroupSize() > maxGroupSize):
		return fmt.Errorf("group size is %d, expected %d to %d", o.GroupSize, defaultGroupSize, maxGroupSize)
	case !workload.IsShare(o.Conditions.Loss):
		return fmt.Errorf("loss %v is not a fraction from 0 to 1", o.Conditions.Loss)
	case o.Shard.Count > 1 && (o.BasePort == 0 || len(o.Bootstrap) == 0):
		return errors.New("a shard needs --base-port and --bootstrap, so that the machines can find each other")
	case max(len(o.Hosts), 1) != o.Shard.GetWidth():
		return fmt.Errorf("--host lists %d machines, expected the %d of the block of shard %s", len(o.Hosts), o.Shard.GetWidth(), &o.Shard)
	case o.GroupShardCount < 0 || o.GroupShardCount > api.MaxShards:
		return fmt.Errorf("a group has %d shards, expected 1 to %d", o.GroupShardCount, api.MaxShards)
	case o.GetShard().GroupCount > 0 && o.getGroupSize() != o.Shard.Width:
		return fmt.Errorf("group size is %d, expected the %d machines of the block of shard %s", o.getGroupSize(), o.Shard.Width, &o.Shard)
	}
	_, err := o.BuildLimits(&workload.Placement{})
	return err
}

// GetShard returns Shard with the groups that span its blocks.
func (o *Options) GetShard() workload.Shard {
	shard := o.Shard
	if shard.GetWidth() > 1 {
		shard.GroupCount = o.GroupCount
	}
	return shard
}

// getHost returns the name of the machine of the shard with that index, which is in this shard's block.
func (o *Options) getHost(shardIndex int) string {
	if len(o.Hosts) == 0 {
		return loopbackHost
	}
	return o.Hosts[shardIndex%len(o.Hosts)]
}

// ReportProgress writes a line to Progress.
func (o *Options) ReportProgress(format string, arguments ...any) {
	if o.Progress != nil {
		fmt.Fprintf(o.Progress, format+"\n", arguments...)
	}
}

package clustertest

import (
	"fmt"
	"testing"

	"mosaiccommons.example/hypermesh/client"
)

// RenameCluster has two accounts on relay 1, whose initial handles are sam and tom.
type RenameCluster struct {
	*Cluster
	Sam, Tom    client.Enrolment
	epochNumber uint64
}

// StartRenameCluster is NewRenameCluster of three relays.
func StartRenameCluster(t *testing.T) *RenameCluster {
	return NewRenameCluster(StartCluster(t, 3))
}

// NewRenameCluster creates and publishes the two accounts.
func NewRenameCluster(running *Cluster) *RenameCluster {
	c := &RenameCluster{Cluster: running, epochNumber: 1}
	c.Sam = RunJSON[client.Enrolment](c.Cluster, "account create --relay 1 sam --id 1")
	c.Tom = RunJSON[client.Enrolment](c.Cluster, "account create --relay 1 tom --id 2")
	c.PublishHandles("sam", "tom")
	return c
}

// PublishHandles activates an epoch in which the two accounts have these handles.
func (c *RenameCluster) PublishHandles(samHandle, tomHandle string) {
	c.WriteFile("follows.csv", fmt.Sprintf("follower,followee\nalice,bob\n%s,alice\n%s,alice\n", samHandle, tomHandle))
	c.WriteFile("accounts.csv", fmt.Sprintf("account,stake,id\nalice,1,alice\nbob,1,bob\n%s,1,1\n%s,1,2\n", samHandle, tomHandle))
	c.WriteFile("enrolments.csv", fmt.Sprintf("account,enrolment\n%s,%s\n%s,%s\n", samHandle, c.Sam.Record, tomHandle, c.Tom.Record))
	c.epochNumber++
	c.ImportAndPublish(c.epochNumber, "--accounts", "accounts.csv")
}

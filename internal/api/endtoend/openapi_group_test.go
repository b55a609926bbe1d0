package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// callGroupOperations makes a group of processes, of which there must be three.
func callGroupOperations(t *testing.T, transport *validatingTransport, processes []*cluster.Process) {
	ctx := t.Context()
	var first *client.Client
	var admin *client.Admin
	for index, process := range processes {
		relay, err := client.New(process.APIURL, client.Options{Transport: transport})
		apitest.RequireNoError(t, err)
		for handle := range process.Accounts {
			apitest.RequireNoError(t, relay.Admin(process.AdminToken).DeleteAccount(ctx, handle))
		}
		address := clustertest.ReserveAddress(t)
		settings := client.GroupMachineSettings{Name: string(rune('a' + index)), Address: address, Listen: address}
		if index == 0 {
			first, admin = relay, relay.Admin(process.AdminToken)
			_, err = admin.CreateGroup(ctx, client.GroupCreation{ShardCount: 2, GroupMachineSettings: settings})
		} else {
			issued, _ := admin.CreateGroupInvitation(ctx, 0)
			_, err = relay.Admin(process.AdminToken).JoinGroup(ctx, client.GroupJoin{Invitation: issued.Invitation, GroupMachineSettings: settings})
		}
		apitest.RequireNoError(t, err)
		apitest.WaitUntil(t, "machine "+settings.Name+" votes", func() bool {
			status, _ := admin.GetGroupStatus(ctx)
			return len(status.Machines) > index && (index == 0 || status.FindOutage() == "") && status.Machines[index].Role == client.RoleVoter && status.Shards[0].Leader != ""
		})
	}
	_, _ = first.GetHome(ctx)
	_, _ = admin.GetStatus(ctx)
	_ = admin.RebalanceGroup(ctx)
	_ = admin.SetDraining(ctx, "b", true)
	_ = admin.SetDraining(ctx, "b", false)
	_ = admin.RemoveMachine(ctx, "c", "")
}

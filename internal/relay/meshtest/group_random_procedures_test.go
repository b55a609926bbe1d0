package meshtest

// Invariant: an operator's procedures, also interrupted, repeated or mistaken ones, finish beside one faulty machine or once it has
// recovered. They lose nothing and void no token. After a real loss, the guide's steps give data_loss to exactly the shards that had no leader.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// maxCommandTime covers a command's minute without progress, after some progress.
const maxCommandTime = 3 * time.Minute

// procedureRun is the operator of one group. Machines of that group has only the present ones.
type procedureRun struct {
	t       *testing.T
	mesh    *relaytest.Mesh
	random  *rand.Rand
	group   *relaytest.Group
	members []*relaytest.Account
	removed []*relaytest.Relay // all are stopped

	// These differ, and are drawn for each procedure. Clients and most commands use healthy.
	healthy, subject, faulty *relaytest.Relay
	endFault                 func() // nil without a fault
	delayedFault             func() // begins during the next command; may be nil
}

func (r *procedureRun) pause(limit time.Duration) {
	time.Sleep(time.Duration(r.random.Int64N(int64(limit))))
}

// beginFault does so now, during the next command, or not at all.
func (r *procedureRun) beginFault() {
	faults := listMachineFaults(r.mesh, r.faulty, r.subject)
	fault := faults[r.random.IntN(len(faults))]
	begin := func() {
		r.mesh.Logf("FAULT %s at %s", fault.name, r.faulty)
		fault.begin()
		r.endFault = fault.end
	}
	switch r.random.IntN(5) {
	case 0, 1:
		begin()
		r.pause(12 * time.Second)
	case 2, 3:
		r.delayedFault = begin
	}
}

func (r *procedureRun) startCommand(machine *relaytest.Relay, arguments []string) *relaytest.Command {
	command := machine.StartCommand(arguments...)
	if begin := r.delayedFault; begin != nil {
		r.delayedFault = nil
		r.pause(400 * time.Millisecond)
		begin()
	}
	return command
}

func (r *procedureRun) repairFault() {
	if r.delayedFault = nil; r.endFault != nil {
		r.mesh.Logf("END OF THE FAULT")
		r.endFault()
		r.endFault = nil
	}
}

// runUntilDone may interrupt the command first. That must then succeed, at the latest when the fault has ended. doneText is that of a refusal which counts as success.
func (r *procedureRun) runUntilDone(machine *relaytest.Relay, doneText string, arguments ...string) {
	if r.random.IntN(3) == 0 {
		interrupted := r.startCommand(machine, arguments)
		r.pause(time.Second)
		interrupted.Interrupt()
		_, _ = interrupted.Wait() // it may have finished
		time.Sleep(time.Second)   // a joined machine restarts
	}
	for {
		command := r.startCommand(machine, arguments)
		relaytest.WaitWithin(maxCommandTime, fmt.Sprint(arguments[:2], " ends"), command.HasExited)
		_, err := command.Wait()
		if err == nil || doneText != "" && strings.Contains(err.Error(), doneText) {
			return
		} else if strings.Contains(err.Error(), `once "hypermesh status" shows it as ready`) && !machine.IsReady() {
			machine.WaitUntilReady()
		} else if r.endFault == nil {
			relaytest.Check(err)
		}
		r.repairFault()
		time.Sleep(5 * time.Second)
	}
}

func (r *procedureRun) joinMachine(joining *relaytest.Relay, mayMistype bool) {
	invitation := relaytest.Must(r.healthy.Admin.CreateGroupInvitation(r.t.Context(), 0)).Invitation
	arguments := []string{"group", "join", invitation, "--name", joining.String(), "--listen", ":7402", "--address"}
	if mayMistype && r.random.IntN(3) == 0 {
		mistyped := joining.StartCommand(append(slices.Clone(arguments), strings.Replace(joining.GetGroupAddress(), ":7402", ":7420", 1))...)
		time.Sleep(3 * time.Second)
		mistyped.Interrupt()
		relaytest.Poll(maxCommandTime, mistyped.HasExited)
		time.Sleep(time.Second)
	}
	r.runUntilDone(joining, "", append(arguments, joining.GetGroupAddress())...)
	relaytest.Check(joining.TryJoin(invitation))
	r.group.Machines = append(r.group.Machines, joining)
}

// startSpareMachine returns a new machine, or a removed one with or without its disk.
func (r *procedureRun) startSpareMachine() *relaytest.Relay {
	if len(r.removed) == 0 {
		spare := r.mesh.AddRelay()
		spare.Start()
		time.Sleep(3 * time.Second)
		return spare
	}
	spare := r.removed[0]
	if r.removed = r.removed[1:]; r.random.IntN(2) == 0 {
		spare.Data.Wipe()
	}
	spare.Start()
	relaytest.WaitWithin(3*time.Second, fmt.Sprint(spare, " reports its removal"), func() bool { return hasProblemText(spare, problem.NotReady, "was removed") })
	return spare
}

func (r *procedureRun) removeMachine(removed *relaytest.Relay, arguments ...string) {
	r.runUntilDone(r.healthy, "has no machine", arguments...)
	if removed.IsRunning() {
		removed.Stop()
	}
	r.group.Machines = slices.DeleteFunc(r.group.Machines, func(machine *relaytest.Relay) bool { return machine == removed })
	r.removed = append(r.removed, removed)
}

func (r *procedureRun) replaceSubject() {
	successor := r.startSpareMachine()
	r.joinMachine(successor, true)
	r.removeMachine(r.subject, "group", "replace", r.subject.String(), "--with", successor.String())
}

func (r *procedureRun) waitUntilShownAsReady(machine *relaytest.Relay) {
	relaytest.WaitUntil(fmt.Sprint(machine, " is shown as ready"), func() bool {
		isReady, output := isShownAsReady(machine, machine)
		if isReady && strings.Contains(output, "has rebooted") {
			relaytest.Failf("the status is %q, expected no ready machine while that rejoins", output)
		}
		return isReady
	})
}

func (r *procedureRun) expectNoDataLoss(machine *relaytest.Relay) {
	if hasProblemText(machine, problem.NotReady, dataLossCommand) || relaytest.GetError(r.startCommand(machine, []string{dataLossCommand, "--yes"}).Wait()) == nil {
		relaytest.Failf("%s has advised or run %s beside one fault; its problems are %q", machine, dataLossCommand, machine.GetStatus().Problems)
	}
}

// listProcedures has those that keep 3 to 5 machines. Only those that stop no machine have a fault beside them.
func (r *procedureRun) listProcedures() []func() (name string) {
	procedures := []func() string{
		func() string { r.beginFault(); r.replaceSubject(); return "replacement of a running machine" },
		func() string { r.subject.LosePower(); r.replaceSubject(); return "replacement of a dead machine" },
		func() string {
			r.beginFault()
			r.runUntilDone(r.healthy, "", "group", "drain", r.subject.String())
			r.runUntilDone(r.healthy, "", "group", "drain", r.subject.String(), "--undo")
			r.runUntilDone(r.healthy, "", "group", "rebalance")
			return "drain"
		},
		func() string {
			for _, machine := range []*relaytest.Relay{r.subject, r.faulty} {
				machine.Stop()
				machine.Reboot()
				machine.Start()
				r.waitUntilShownAsReady(machine)
			}
			return "rolling reboot"
		},
		func() string {
			r.subject.Stop()
			r.subject.ChangeAddress()
			r.subject.Start()
			time.Sleep(5 * time.Second)
			r.expectNoDataLoss(r.subject)
			correctAddress(r.subject)
			return "change of an address"
		},
		func() string {
			backup := r.subject.Data.BackUp()
			r.pause(5 * time.Second)
			r.subject.LosePower()
			backup.Restore()
			relaytest.Must(r.subject.RunCommand("declare-restore"))
			r.subject.Start()
			return "restore of one machine"
		},
		func() string {
			r.beginFault()
			time.Sleep(5 * time.Second)
			r.expectNoDataLoss(r.healthy)
			r.expectNoDataLoss(r.subject)
			return "mistaken " + dataLossCommand
		},
	}
	if len(r.group.Machines) < 5 {
		procedures = append(procedures, func() string { r.beginFault(); r.joinMachine(r.startSpareMachine(), true); return "join" }, func() string {
			joining := r.startSpareMachine()
			r.delayedFault = func() { joining.LosePower(); r.endFault = joining.Start }
			r.joinMachine(joining, false)
			return "join of a machine that loses power"
		})
	}
	if len(r.group.Machines) > 3 {
		procedures = append(procedures, func() string {
			r.beginFault()
			r.removeMachine(r.subject, "group", "remove", r.subject.String())
			return "removal"
		})
	}
	return procedures
}

func (r *procedureRun) drawMachines() {
	order := r.random.Perm(len(r.group.Machines))
	r.healthy, r.subject, r.faulty = r.group.Machines[order[0]], r.group.Machines[order[1]], r.group.Machines[order[2]]
}

func (r *procedureRun) waitForRecovery() {
	r.repairFault()
	relaytest.WaitUntil("the group is redundant and balanced", func() bool {
		return r.healthy.GetOwnGroupStatus().Balanced && !r.healthy.HasProblem(problem.GroupDegraded)
	})
	for _, machine := range r.group.Machines {
		r.waitUntilShownAsReady(machine)
	}
}

// loseMachines destroys two machines, or restores all from copies, and follows the guide.
func (r *procedureRun) loseMachines() (lossyShards []int) {
	lost := []*relaytest.Relay{r.subject, r.faulty}
	isRestore := r.random.IntN(2) == 0
	for index, shard := range r.healthy.GetOwnGroupStatus().Shards {
		if isRestore || slices.Contains(shard.Voters, r.subject.String()) && slices.Contains(shard.Voters, r.faulty.String()) {
			lossyShards = append(lossyShards, index)
		}
	}
	r.mesh.Logf("LOSS of the shards %v, by a restore: %t", lossyShards, isRestore)
	if isRestore {
		for _, machine := range r.group.Machines {
			machine.LosePower()
			machine.Data.BackUp().Restore()
		}
		for _, machine := range r.group.Machines {
			machine.Start()
		}
		lost = nil
	}
	for _, machine := range lost {
		machine.LosePower()
	}
	r.group.Machines = slices.DeleteFunc(r.group.Machines, func(machine *relaytest.Relay) bool { return slices.Contains(lost, machine) })
	acceptDataLossAt(r.group.Machines...)
	for len(r.group.Machines) < 3 {
		joining := r.mesh.AddRelay()
		joining.Start()
		r.joinMachine(joining, false)
	}
	for _, machine := range lost {
		r.removeMachine(machine, "group", "remove", machine.String())
	}
	r.waitForRecovery()
	return lossyShards
}

// The seed selects the group, its procedures and its faults. Keys and scheduling differ between runs.
func TestGroupFinishesRandomProcedures(t *testing.T) {
	seeds := map[string]uint64{}
	for seed := range *groupSeedCount {
		seeds[fmt.Sprint(seed)] = seed
	}
	relaytest.RunTable(t, seeds, func(t *testing.T, mesh *relaytest.Mesh, seed uint64) {
		r := &procedureRun{t: t, mesh: mesh, random: rand.New(rand.NewPCG(seed, 1))}
		var outsider *relaytest.Account
		r.group, r.members, outsider = startSpreadGroup(mesh, 3+r.random.IntN(3), 3)
		saved := make([][]string, len(r.members))
		for range 3 {
			r.drawMachines()
			ctx, stop := context.WithCancel(t.Context())
			var sending sync.WaitGroup
			for index, member := range r.members {
				relaytest.Go(t, &sending, func() {
					for api := newPlainClient(mesh, member.At(r.healthy)); ctx.Err() == nil; time.Sleep(time.Second) {
						body := fmt.Sprint(index, "/", len(saved[index]))
						relaytest.WaitWithin(5*time.Second, "send "+body+" is saved", func() bool {
							_, err := api.SendOnce(t.Context(), client.Message{To: outsider.Handle, Body: body, IdempotencyKey: body})
							if refusal := relaytest.GetRefusal(err); refusal.Code == client.CodeUnauthorized || refusal.Code == client.CodeNotReady {
								relaytest.Check(err)
							}
							return err == nil
						})
						saved[index] = append(saved[index], body)
					}
				})
			}
			func() {
				defer sending.Wait()
				defer stop()
				procedures := r.listProcedures()
				mesh.Logf("PROCEDURE at %s, with clients at %s", r.subject, r.healthy)
				mesh.Logf("FINISHED %s", procedures[r.random.IntN(len(procedures))]())
				r.waitForRecovery()
			}()
		}
		expectBodiesBySender(t, outsider, saved)

		r.drawMachines()
		lossyShards := r.loseMachines()
		for index, member := range r.members {
			member, expectedCount := member.At(r.healthy), 0
			if slices.Contains(lossyShards, index) {
				member.ExpectReadRefusal(client.CodeUnauthorized)
				member.ReissueToken()
				expectedCount = 1
			}
			if member.Deliver(outsider, "last"); len(member.ListEvents(client.EventDataLoss)) != expectedCount {
				t.Errorf("%s has the events %+v, expected %d of data_loss", member, member.ListEvents(client.EventDataLoss), expectedCount)
			}
		}
	})
}

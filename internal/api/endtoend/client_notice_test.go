package endtoend

import (
	"bufio"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestCommandsReportTheFailureOfACancelledMessage(t *testing.T) {
	const sendLine = "send --from alice --to bob --idempotency-key invoice text"
	c := clustertest.StartCluster(t, 4)
	c.RunCommand("send --wait --from alice --to bob --idempotency-key probe text")
	clustertest.ExpectText(t, c.RunCommand("send --from alice --to bob --idempotency-key probe text"), "saved ")
	c.KillRelay(c.FindHome("bob").Index)
	saved := clustertest.RunJSON[client.MessageStatus](c, sendLine+" --timeout 1m")
	output, err := c.NewCommand("cancel --from alice", saved.ID).CombinedOutput()
	apitest.RequireNoError(t, err)
	status, err := c.OpenAccount("alice").GetMessageStatus(t.Context(), saved.ID)
	apitest.RequireNoError(t, err)
	expected := "the message failed: cancelled (delivery: " + string(status.Delivery) + ")"
	clustertest.ExpectText(t, string(output), expected, "failed "+saved.ID)
	c.ExpectFailure(expected, sendLine)
}

func TestNoticesOfAnUnreachableRelayReportTheAutomaticRetry(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	homeIndex := c.FindHome("alice").Index
	c.SetLimit(homeIndex, "delivery", "message_timeout", "20s")
	c.KillRelay(c.FindHome("bob").Index)
	alice := c.OpenAccount("alice")
	follower := alice.Follow(client.FollowOptions{})
	defer follower.Close()
	c.RunCommand("send --wait --timeout 1m --from alice --to carol probe")
	clustertest.SendMessage(t, alice, client.Message{To: "bob", AutoRetry: true})
	command := c.NewCommand("send --wait --auto-retry --from alice --to bob text")
	diagnostics, err := command.StderrPipe()
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, command.Start())
	lines := bufio.NewScanner(diagnostics)
	if !lines.Scan() || !strings.Contains(lines.Text(), "is waiting") {
		t.Fatalf("the first line is %q, expected the reason for waiting", lines.Text())
	}
	c.KillRelay(homeIndex)
	var lastLine string
	for lines.Scan() {
		lastLine = lines.Text()
	}
	if command.Wait() == nil {
		t.Error("the exit status is 0, expected 1")
	}
	clustertest.ExpectText(t, lastLine, "relay_unreachable; the relay goes on trying")
	isFailure := func(event client.Event) bool { return event.Type == client.EventFailed }
	notice := receiveEvent(t, follower, isFailure)
	c.RestartRelay(homeIndex)
	relayNotice := receiveEvent(t, follower, isFailure)
	if notice.Reason != client.ReasonRelayUnreachable || notice.RetryUntil.Sub(notice.Deadline) != relayNotice.RetryUntil.Sub(relayNotice.Deadline) {
		t.Errorf("the notice is %+v, expected the retry period of %+v", notice, relayNotice)
	}
}

func TestEventOfASocketHasItsDeadline(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	apitest.RequireNoError(t, c.OpenAccount("bob").SetBlocked(t.Context(), "alice", true))
	saved := clustertest.RunJSON[client.MessageStatus](c, "send --from alice --to bob text")
	socket, err := c.OpenAccount("alice").OpenSocket(t.Context(), client.SocketOptions{Types: []client.EventType{client.EventFailed}})
	apitest.RequireNoError(t, err)
	defer socket.Close()
	var line client.SocketEvent
	apitest.RequireNoError(t, socket.Receive(&line))
	if line.Type == client.EventCheckpoint { // for the omitted sent event
		apitest.RequireNoError(t, socket.Receive(&line))
	}
	if event := line.Event; !event.Deadline.Equal(saved.Deadline) {
		t.Errorf("the event is %+v, expected the deadline %s", event, saved.Deadline)
	}
}

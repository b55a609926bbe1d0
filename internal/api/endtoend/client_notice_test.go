package endtoend

import (
	"bufio"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func TestCommandsReportTheFailureOfACancelledMessage(t *testing.T) {
	const sendLine = "send --from alice --to bob --idempotency-key invoice text"
	c := startCluster(t, 4)
	c.runCommand("send --wait --from alice --to bob --idempotency-key probe text")
	expectText(t, c.runCommand("send --from alice --to bob --idempotency-key probe text"), "saved ")
	c.killRelay(c.findHome("bob").Index)
	saved := runJSON[client.MessageStatus](c, sendLine+" --timeout 1m")
	output, err := c.newCommand("cancel --from alice", saved.ID).CombinedOutput()
	apitest.RequireNoError(t, err)
	status, err := c.openAccount("alice").GetMessageStatus(t.Context(), saved.ID)
	apitest.RequireNoError(t, err)
	expected := "the message failed: cancelled (delivery: " + string(status.Delivery) + ")"
	expectText(t, string(output), expected, "failed "+saved.ID)
	c.expectFailure(expected, sendLine)
}

func TestNoticesOfAnUnreachableRelayReportTheAutomaticRetry(t *testing.T) {
	c := startCluster(t, 4)
	homeIndex := c.findHome("alice").Index
	c.setLimit(homeIndex, "delivery", "message_timeout", "20s")
	c.killRelay(c.findHome("bob").Index)
	alice := c.openAccount("alice")
	follower := alice.Follow(client.FollowOptions{})
	defer follower.Close()
	c.runCommand("send --wait --timeout 1m --from alice --to carol probe")
	sendMessage(t, alice, client.Message{To: "bob", AutoRetry: true})
	command := c.newCommand("send --wait --auto-retry --from alice --to bob text")
	diagnostics, err := command.StderrPipe()
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, command.Start())
	lines := bufio.NewScanner(diagnostics)
	if !lines.Scan() || !strings.Contains(lines.Text(), "is waiting") {
		t.Fatalf("the first line is %q, expected the reason for waiting", lines.Text())
	}
	c.killRelay(homeIndex)
	var lastLine string
	for lines.Scan() {
		lastLine = lines.Text()
	}
	if command.Wait() == nil {
		t.Error("the exit status is 0, expected 1")
	}
	expectText(t, lastLine, "relay_unreachable; the relay goes on trying")
	isFailure := func(event client.Event) bool { return event.Type == client.EventFailed }
	notice := receiveEvent(t, follower, isFailure)
	c.restartRelay(homeIndex)
	relayNotice := receiveEvent(t, follower, isFailure)
	if notice.Reason != client.ReasonRelayUnreachable || notice.RetryUntil.Sub(notice.Deadline) != relayNotice.RetryUntil.Sub(relayNotice.Deadline) {
		t.Errorf("the notice is %+v, expected the retry period of %+v", notice, relayNotice)
	}
}

func TestEventOfASocketHasItsDeadline(t *testing.T) {
	c := startCluster(t, 3)
	apitest.RequireNoError(t, c.openAccount("bob").SetBlocked(t.Context(), "alice", true))
	saved := runJSON[client.MessageStatus](c, "send --from alice --to bob text")
	socket, err := c.openAccount("alice").OpenSocket(t.Context(), client.SocketOptions{Types: []client.EventType{client.EventFailed}})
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

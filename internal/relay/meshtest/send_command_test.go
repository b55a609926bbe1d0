package meshtest

// Invariant: the commands never say that a message was not sent, or is given up, while it can still arrive, and show every body.

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestInboxTellsAnAutomaticRetryFromAFinalFailure(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4, "delivery.message_timeout=10s")
		home, token := relays[0], users[0].Token
		users[0].Deliver(users[3], "probe")
		users[0].AcknowledgeEvents()
		relays[3].Stop()
		relaytest.Must(home.RunCommand("send", "--token", token, "--from", "user0", "--to", "user3", "--auto-retry", "automatic"))
		relaytest.Must(home.RunCommand("send", "--token", token, "--from", "user0", "--to", "user3", "plain"))
		relaytest.WaitUntil("both messages have a notice", func() bool { return len(users[0].ListEvents(client.EventFailed)) == 2 })
		output := relaytest.Must(home.RunCommand("inbox", "user0", "--token", token, "--ack"))
		if strings.Count(output, "until") != 1 {
			t.Errorf("inbox printed %q, expected the end of the retries for one of two notices", output)
		}
		relays[3].Restart()
		users[3].WaitForBodies("probe", "automatic")
	})
}

func TestRepeatedSendCommandDoesNotDenyTheFirstRun(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		home := relays[1]
		runSend := func(flags ...string) string {
			return fmt.Sprint(relaytest.GetError(home.RunCommand(append([]string{"send", "--token", users[1].Token, "--from", "user1", "--to", "user2", "--timeout", "5s", "payment"}, flags...)...)))
		}
		home.Data.StallWrites() // the relay takes the request, and answers too late
		first := runSend()
		home.Data.Resume()
		users[2].WaitForBodies("payment")
		_, quoted, hasKey := strings.Cut(first, `idempotency key "`)
		if !hasKey {
			t.Fatalf("the first run ended with %q, expected an unknown outcome with its key", first)
		}
		key, _, _ := strings.Cut(quoted, `"`)
		home.Kill()
		if second := runSend("--idempotency-key", key); strings.Contains(second, "was not sent") {
			t.Errorf("the repetition of a delivered message ended with %q", second)
		}
	})
}

func TestInboxPrintsEmptyAndBinaryBodiesBeforeItAcknowledgesThem(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const attachment = "attachment-content"
		relays, users := mesh.Start(3)
		relaytest.Must(relays[0].RunCommand("send", "--token", users[0].Token, "--from", "user0", "--to", "user1", "--wait", "--binary", attachment))
		users[0].Deliver(users[1], "")
		for _, flags := range []string{"--json", "--follow --json", "--follow --json-lines"} {
			inbox := relays[1].StartCommand(append([]string{"inbox", "user1", "--token", users[1].Token}, strings.Fields(flags)...)...)
			time.Sleep(time.Second)
			inbox.Interrupt()
			if output, _ := inbox.Wait(); strings.Count(output, `"body"`) != 1 || !regexp.MustCompile(`"body": ?""`).MatchString(output) {
				t.Errorf("inbox %s printed %q, expected a body only for the empty message", flags, output)
			}
		}
		if output := relaytest.Must(relays[1].RunCommand("inbox", "user1", "--token", users[1].Token, "--ack")); !strings.Contains(output, base64.StdEncoding.EncodeToString([]byte(attachment))) {
			t.Errorf("inbox --ack printed %q, expected the binary body", output)
		}
	})
}

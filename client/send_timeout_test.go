package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// A suspend advances the wall clock alone. The server refuses WebSockets, so a Sender uses batches.
func TestNoAttemptFollowsASuspendBeyondTheSendTimeout(t *testing.T) {
	message := Message{To: "bob", Body: "hello"}
	senders := map[string]func(context.Context, *Account) (Saved, error){
		"Send": func(ctx context.Context, account *Account) (Saved, error) { return account.Send(ctx, message) },
		"Sender": func(ctx context.Context, account *Account) (Saved, error) {
			sender := account.NewSender()
			defer sender.Close()
			pending, err := sender.Enqueue(ctx, SendRequest{Message: message})
			if err != nil {
				return Saved{}, err
			}
			return pending.Wait(ctx)
		},
	}
	for name, sendMessage := range senders {
		for _, phase := range []string{"attempt", "dial"} {
			t.Run(name+"/"+phase, func(t *testing.T) {
				var attemptCount, suspendedNanoseconds atomic.Int64
				suspendIn := func(current string) {
					if current == phase && attemptCount.Load() > 0 {
						suspendedNanoseconds.Store(int64(2 * time.Hour))
					}
				}
				server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if request.Method != http.MethodPost {
						response.WriteHeader(http.StatusUpgradeRequired)
						return
					}
					_, _ = io.Copy(io.Discard, request.Body)
					attemptCount.Add(1)
					suspendIn("attempt")
					panic(http.ErrAbortHandler)
				}))
				defer server.Close()
				dialServer := func(ctx context.Context, network, address string) (net.Conn, error) {
					suspendIn("dial")
					return new(net.Dialer).DialContext(ctx, network, address)
				}
				relay, _ := New(server.URL, Options{Transport: &http.Transport{DialContext: dialServer}})
				relay.readWallClock = func() time.Time { return time.Now().Add(time.Duration(suspendedNanoseconds.Load())) }
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				_, err := sendMessage(ctx, relay.Account("alice", "token"))
				if failure, ok := errors.AsType[*SendError](err); !ok || failure.Delivery != DeliveryUnknown || attemptCount.Load() != 1 || ctx.Err() != nil {
					t.Errorf("got %v after %d attempts, expected delivery %q after 1", err, attemptCount.Load(), DeliveryUnknown)
				}
			})
		}
	}
}

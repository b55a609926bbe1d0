package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestSendTimeoutIsCertainOnlyWithoutAConnection(t *testing.T) {
	for _, expected := range []Delivery{DeliveryNo, DeliveryUnknown} {
		synctest.Test(t, func(t *testing.T) {
			dialRelay := func(context.Context, string, string) (net.Conn, error) {
				if expected == DeliveryNo {
					<-t.Context().Done()
					return nil, net.ErrClosed
				}
				local, remote := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, remote) }()
				return local, nil
			}
			relay, _ := New("http://localhost", Options{SendTimeout: time.Second, Transport: &http.Transport{DialContext: dialRelay}})
			_, err := relay.Account("alice", "token").Send(t.Context(), Message{To: "bob"})
			if failure, ok := errors.AsType[*SendError](err); !ok || failure.Delivery != expected || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("Send returned %v, expected a timeout with delivery %q", err, expected)
			}
		})
	}
}

func TestSendWithEndedContextIsNotSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	refuseDial := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	relay, _ := New("http://localhost", Options{Transport: &http.Transport{DialContext: refuseDial}})
	_, err := relay.Account("alice", "token").Send(ctx, Message{To: "bob"})
	if failure, ok := errors.AsType[*SendError](err); !ok || failure.Delivery != DeliveryNo {
		t.Errorf("Send returned %v, expected delivery %q", err, DeliveryNo)
	}
}

package api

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

// stallingLink stays up, while its connection stalls after keepaliveCount keepalives, or before the response if that is 0.
type stallingLink struct{ keepaliveCount int }

func (stallingLink) GetLifetime() context.Context { return context.Background() }

func (l stallingLink) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.keepaliveCount == 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	local, remote := net.Pipe()
	go func() {
		for range l.keepaliveCount {
			time.Sleep(responseKeepaliveInterval)
			_, _ = io.WriteString(remote, "\n")
		}
	}()
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: local}, nil
}

func TestSubstreamEndsWhenOnlyItsConnectionStalls(t *testing.T) {
	for keepaliveCount, expected := range map[int]error{0: errNotForwarded, 10: errSubstreamEnded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			s, startedAt := &substream{}, time.Now()
			s.changed.L = &s.mutex
			defer s.close()
			err := s.exchangeLines(stallingLink{keepaliveCount}, newShardRequest(ctx, 1, sendSubstreamName, nil), &remoteSendPart{})
			if silence := time.Since(startedAt) - time.Duration(keepaliveCount)*responseKeepaliveInterval; !errors.Is(err, expected) || silence != streamSilenceTimeout {
				t.Errorf("the substream ends with %v after %s of silence, expected %v after %s", err, silence, expected, streamSilenceTimeout)
			}
		})
	}
}
